# Routes without parameters accepted any

**Found by** a model acting as tester.

**Symptom.** `GET /v1/labels?limit=1` returned every label.

**Cause.** Only the routes that have parameters parsed their query.

**Fix.** One layer refuses a query on each operation for which the OpenAPI document declares none.

**Cost.** A request that adds a parameter, for example to bypass a cache, now fails as documented.

**Test.** `clients/route_without_parameters_accepts_any`.

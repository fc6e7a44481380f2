# JavaScript's `subscribe(cursor)` starts from the first event

**Found by** a model, by reading, and shown with a test against a node.

**How it showed.** Without type checks, `subscribe(cursor)` and `subscribe({ cursor })` delivered the whole log again. `subscribeToAllRealms` and `listRecordPage` ignored such an argument too, and `putRecord(key, value, version)` wrote unconditionally.

**Cause.** Destructuring a string or a number yields the defaults, and `checkFields` finds no field in a number.

**Fix.** `checkFields` refuses a value that is no object, and those methods call it. `listEvents` refuses such a value too.

**Test.** "a cursor that is not in its option is refused" in `sdk/typescript/tests/client.ts`.

# One endless hold made `JSON.stringify(event)` throw

**Cause.** The TypeScript SDK parses an integer of 2^53 or more as a `bigint`, since proofs need the exact value. Events and explanations passed it on, so any writer could break every subscriber that serializes an event or computes with its `hold_until`.

**Fix.** Events and explanations hold the nearest `number`, as records did already. The encoder accepts the rounded 2^64, so a program can write such a hold back.
A `toJSON` method was rejected: a spread loses it, and arithmetic would still throw.

**Test.** "an endless hold leaves every result serializable" in `sdk/typescript/tests/client.ts`.

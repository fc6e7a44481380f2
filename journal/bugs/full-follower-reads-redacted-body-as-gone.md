# A follower answered `gone` for a body that was being redacted

- **Found by:** a tester, a model, in seed 91035 of the last promise check.
- **How it showed:** A follower that had just been full answered `gone` once, for a post that was redacted 2 s into the read. It should have been `redacted` or the body.
- **Cause:** unknown.
- **Open,** without a test: five targeted runs did not reproduce it.

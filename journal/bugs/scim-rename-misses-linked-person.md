# Open: a SCIM rename does not reach a linked person

**Test.** `persons/scim_rename_misses_linked_person`, expected to fail.

**Cause.** A person's names are those of their live person grants. Only the root and the person's enroller can issue one, and the access server has neither key for a linked person. It stores the new `userName`, and logs the `link` command.

These designs were checked against the code and the grant rules, and none was built:

| Design | Obstacle |
|---|---|
| Issue the grant with the person's hosting key | A person issues only agents' grants. Partners on released versions would refuse any other chain |
| Resolve a name through an agent's grant that the hosting key issues | Every person could then claim any address |
| Keep the root key or the enroller's at the access server | A thief of `keys.json` could act as persons without an account |
| Answer the rename with an error | The provider repeats it forever, and the name still does not resolve |
| Let an administrator store a signed alias as an annotation | It should work, since names never leave the organization. It needs a route, the alias in `GET /v1/grants`, name resolution and offboarding by name in three SDKs, and rules for a recovery and for `replace-key`, which must discard a thief's aliases |

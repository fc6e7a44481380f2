# A SCIM rename did not reach a linked person

**Found by** a model acting as tester. After the provider's rename, `invite` did not find the new address.

**Cause.** A person's names are those of their live person grants. Only the root and the person's enroller can issue one, and the access server has neither key for a linked person. It stored the new `userName`, and logged the `link` command.

**Fix.** The access server renames the hosting grant, whose key it has. A rename is an annotation in a log per grant, and `GET /v1/grants` returns the last one as the grant's `name`, so released clients resolve it too.
It needs an administrator's token and a signature of the grant's own key. A thief of `keys.json` can therefore rename only grants that `replace-key` revokes, and the names end with them.
The server learns the log's length, then reads the account, and writes at that index, so a delayed request cannot restore an older name. Any later update of the user repairs an interrupted one.

A tester's lead showed a gap. The repetition of an interrupted rename back to the grant's present name wrote nothing, so an earlier, delayed rename still landed (`persons/delayed_rename_undoes_repeated_rename`). Every update of an active linked user now writes the name, at the cost of one annotation.

**Tests.** `persons/scim_rename_misses_linked_person` and `persons/linked_person_follows_renames`.

**Cost.** One route, one more annotation read per listed person grant, and one more listing per update of an enrolled person's user. A node of an earlier release shows the old name. If the request reaches one, the server logs the `link` command as before.

A first version read the log's length with a `GET` route. That shifted the random numbers of `arbitrary_events_and_requests_end_no_node`, whose seed then gave no valid subscription in 50 requests. The answer to the write has the length now, which also saves a request.

These designs were checked against the code and the grant rules, and rejected:

| Design | Obstacle |
|---|---|
| Issue the grant with the person's hosting key | A person issues only agents' grants. Partners on released versions would refuse any other chain |
| Resolve a name through an agent's grant that the hosting key issues | Every person could then claim any address |
| Keep the root key or the enroller's at the access server | A thief of `keys.json` could act as persons without an account |
| Answer the rename with an error | The provider repeats it forever, and the name still does not resolve |
| Let an administrator store a signed alias of the person | It should work, since names never leave the organization. It needs a route, the alias in `GET /v1/grants`, name resolution and offboarding by name in three SDKs, and rules for a recovery and for `replace-key`, which must discard a thief's aliases |

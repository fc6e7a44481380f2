# Two copiers gave a successor half of a transaction

**Found by** a model acting as tester (`two_copiers`).

**How it showed.** The old station returned between two runs of `realm continue --allow-differences`, and committed a transaction in two circles. The successor had it in the second circle only.

**Cause.** Only the circles of one command were of one commit.

**Fix.** A command copies a circle that a transaction after the named commit has changed only if it copies all circles of that transaction. The node groups the circles while it searches those commits for changes. The rule needs no knowledge of the other copier's commit, so it also holds for concurrent copiers and in either order.

| Rejected, by reading | Why |
|---|---|
| Copy the circle as it was at the named commit | A node keeps only the latest state, and earlier values can be erased |
| Update the first copy | Its members may have written to it, and the second copier may not read it |
| Record each copy's commit, and compare | Two copiers can both check before either has recorded |

**Tests.** `successors/first_copier_divides_transaction` and `successors/two_copiers_divide_transaction`. The second assumed that the circle is copied. It now also accepts the reported obstacle, and then requires the remedy to copy the whole transaction.

**Cost.** Such a circle needs a new successor, which lacks the writes to the first one. Beyond 100,000 omitted events, one command must copy all circles.

**Not covered.** A node that lacks the named commit, or has another history, cannot see the transaction. With `--allow-differences` it still copies what it has, since a refusal could leave the circle without any copier. `successors/diverged_copier_divides_transaction` shows that for another history, and is expected to fail.

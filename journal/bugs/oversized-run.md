# History that was pulled without its bodies later exceeded a frame or a proposal

**Found by** a model acting as tester (`transfer/oversized_run_blocks_transfer`, `recovery/oversized_run_blocks_recovery`, `overload/oversized_run_blocks_new_node`).

**How it showed.** A member pulled 12 to 20 posts of 1 MiB from a member outside their circle. A later transfer to it, or a recovery from it, never ended, and a new sibling never got the realm.

**Cause.** A source sized a page by the bodies that it held. The receiver stored one certificate for the page, so the run could not be divided once its bodies had arrived.

**Fix.** Pages count the bodies that their events name. For runs that are already stored, or that come from an older source, a page leaves out the bodies beyond 4 MiB and the receiver requests them.
An import proposes such a run in parts, each with its bodies (`ImportRunPrefix`, from machine version 5). Importing the commits first and the bodies afterwards was rejected: a change of leader between the two would lose the bodies.

**Cost.** History whose bodies are erased or withheld takes more pages.

**Tests.** `a_page_counts_the_bodies_that_its_source_lacks`, `a_new_node_gets_a_run_whose_bodies_exceed_a_frame` and `run_that_exceeds_a_proposal_is_imported_with_all_its_bodies`.
The cases no longer produce such a run, so the last two build one.

**What remains.** A read of dropped history still gets such a run whole or not at all, because it would take an omitted body for one that is gone. Above 16 MiB it needs another source.

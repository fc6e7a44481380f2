# Any organization filled a station with display names

**Found by** a model acting as tester: `peers/outsider_names_fill_station`.

**How it showed.** A denied organization stored 57 MiB of names for realms that did not exist.

**Cause.** Nothing checked the realm, and the limit of 100,000 changes did not depend on the disk.

**Fix.** A node stores names only for realms that it has, that its policy admits, and in which the sender is or was a member. It waits 1.5 s for such a realm, and then asks the sender to repeat the call. One organization's names may fill a sixteenth of the budget.

**Test.** The case.

**Cost.** With a budget below 3.1 GiB, a node stores fewer than 100,000 changes of each other organization. An organization that joins gets the names only once it has the realm.

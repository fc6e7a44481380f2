# A station that took a realm over under 0.1 never learned its generation

**Found by** a model acting as tester: `upgrade/upgraded_station_lacks_generation`, which is also the test.

**How it showed.** After its upgrade the station kept giving plain tokens while the members added the offset, and a lost version overwrote a confirmed value there.

**Cause.** An upgraded organization asked only about other stations' realms, and took a generation only from a realm's present station.

**Fix.** At each start, a node asks about each own realm that has no generation and no record of the station's acceptance, which 0.1 does not write. It asks the last former station that has had a second key, stores the answer, and passes it to the members. No read waits for that, as for an upgraded member.

**Left.** Known only from reading: if the 0.1 station passes the realm on before its upgrade, to an organization that joined in its tenure, that one does not ask. A member that joined in that tenure misses the generation if the node restarts before it has passed it on.

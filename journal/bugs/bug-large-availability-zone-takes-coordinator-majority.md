# Replacements gave one availability zone a majority of the coordinators

- **Found by:** a model that tested real processes.
- **Symptom:** With 5, 3 and 3 machines, one of each small availability zone failed. The large one then had five of nine coordinators, and its loss stopped the cluster.
- **Cause:** The plan filled each vacancy from anywhere, and shrank only without a replacement.
- **Fix:** The plan drops members of the largest availability zone if the smaller set tolerates more: here it keeps 3, 2 and 2.
- **Test:** `CoordinatorPlanTest.ShrinksIfReplacementsWouldGiveAnAvailabilityZoneTheMajority`.
- **Cost:** Seven coordinators tolerate three lost machines instead of four. The data tolerates two.

# The planning of a salvage blocked the event loop

- **Found by:** a model that tested the salvage with 220,000 tenants on 80 teams.
- **Symptom:** `recover` timed out after 120 s, and listed no loss.
- **Cause:** Each step copied all tenants into ordered maps, and looked each one up for each team. The controller on the same node was elected 38 times, and
  each new distributor began its 30 s wait again.
- **Fix:** The planning compares sorted vectors of ids, and builds entries only for the tenants of one delta. At that size, in a unit test built with `-O1`,
  the listing takes 0.04 s of CPU instead of 1.9 s, and the plan 0.06 s instead of 10.5 s.
- **Test:** `SalvageTest.StepTakesFarLessTimeThanAnnouncingAllTenantsToAllTeams`.
- **Cost:** None.
- **Left open:** A step is still linear in the tenant count, and does not yield. A salvage without logs was not measured at that size.

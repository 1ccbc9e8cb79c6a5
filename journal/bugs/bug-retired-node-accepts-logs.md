# A returning controller of 0.2.0 put the logs on retired nodes

- **Found by:** a model that tested upgrades with machine replacement.
- **Symptom:** a drain finished while the last node of 0.2.0 was down. That node returned, became the controller and recruited the retired nodes, and their wipe lost all logs.
- **Cause:** only the controller enforced a retirement, and 0.2.0 does not know it.
- **Fix:** a node records its retirement in its identity. It refuses logs until a view, or the request, shows that it is not drained. Release 0.2.0 already gives a
  drained node no copy or vote. Not covered: a node that is down from before its retirement until a controller of 0.2.0 has rewritten the register
  (`KnownIssueOfDrain.NodeThatWasDownThroughoutItsDrainAcceptsALog`).
- **Test:** `Drain.RetiredNodeRefusesALogAfterARestartWithoutAView` fails without the fix.
- **Cost:** one field each in the identity and in `RecruitLogRequest`. A blocked recovery under a controller of 0.2.0 needs other log nodes, or an upgraded controller for the undo.

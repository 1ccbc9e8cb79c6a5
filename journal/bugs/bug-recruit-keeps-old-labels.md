# A log was recorded with the labels of its node's previous process

- **Found by:** the seed 1235457465 of 0.4.0, which a model ran.
- **Symptom:** Two logs of a group stayed in one availability zone, although another had a free node.
- **Cause:** A node restarted with a new label between the placement and the end of the link check. The generation had its old label but its new boot id, so nothing ended it,
  and the controller saw no skew. A new zone could have put two logs on one machine in the same way.
- **Fix:** The recruiter places the roles again if a node's description has changed during the link check.
- **Test:** `AvailabilityZones.RecruitIsRecordedWithItsCurrentLabels`.
- **Cost:** None.

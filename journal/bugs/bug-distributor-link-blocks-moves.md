# One broken link of the distributor blocked an evacuation

- **Found by:** a model that tested real processes (`distributor_link_blocks_repair`).
- **Symptom:** the distributor could not reach one member of a destination. Its moves neither ended nor were cancelled for 180 s.
- **Cause:** a move needs a reply from every surviving member, but the controller did not check the distributor's links to storage nodes or logs.
- **Fix:** it checks both, the storage nodes in rotation as for the rate limiter.
- **Test:** `StalledMember.EvacuationEndsIfTheDistributorCannotReachADestination` and the script fail without the fix. The script now ends after 36 s. No test covers the links to logs.
- **Cost:** a ping each second for each log and for up to eight storage nodes. A live storage node that no candidate reaches keeps the distributor from moving for another broken link.

# Six fresh seeds stall

**Found** by 16,000 fresh seeds of the simulation, from 5003001 on. These are open, and none has been traced. The simulated operator may be at fault in some, as it was in earlier ones.

| Seeds | What does not end |
|---|---|
| 5010161 | The removal of two regions |
| 5014451 | The addition of one region, and the removal of another |
| 5010488 | A replica's wait for an owner of a lane |
| 5015248, 5017756 | A damaged replica's wait for a sound copy. In the second its leader lacks one, as in [a known bug](bug-damaged-leader-of-stale-members.md). |
| 5015359 | A wait for the folders that two nodes last served from |

**Test.** `go test ./internal/lab/sim -run TestSeeds -seeds N -v -events`. Changes to the code shift the seeds, so use the commit that added this file.

# A node that has just restarted stands still for five seconds (open)

**How it shows.** `.ci/run races` fails: `homestead verify --seconds 40 --seed 1`, built with the race detector, finds a healthy node that does not answer within 1.8 s. It did so in both runs, at b4420fcc and c335ed71, during the same fault. It passed at e1c26b07. No write was lost, and no answer was wrong.

**What the logs have.** One to four seconds after its start, a node logs `the process stood still` every 1.00 s, for about five seconds. Its cells lose their quorum meanwhile. That happened to three nodes in one run, and a fourth stood still once.

**A wrong guess.** The first failure came at a load of about 250 on 32 cores, and I put it down to that. The second came on an idle host.

**Cause.** Not traced. Steps of exactly a second suggest a wait with a timeout, and not a lack of processors. The first failing commit lies between e1c26b07 and b4420fcc, among changes to reactors' pauses, the pacing of background work and the C library's arenas. Whether builds without the race detector do it is not known. One recorded run of such a build also had late answers after all nodes restarted.

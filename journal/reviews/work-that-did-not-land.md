# Splitting shards, and speed work, that did not land

After v0.7.0, a series of commits ending in 8acd65ea failed two tests in CI, with no diagnosis. Those commits are lost. Their tree was recovered, and is commit bc403bae, which the next commit takes out again. It has a journal file for each part.

| Part | What it gained |
|---|---|
| `homestead shards split` | Doubles the shards of a running cluster. Under 17 kills, a key was refused for at most 1.3 s. |
| Steadier leads, and quicker takeovers | On twelve machines at the peak, writes resumed 1.2 s after a node's death, and 1.3 s after a region's. |
| Evenly paced checkpoints, and cheaper gateways | About 115,000 operations a second on each core, from 110,000. But the shop had more writes refused than under v0.6.0 in all three pairs of runs, so the pacing may be a step back. |

Its fixes of bugs that v0.7.0 has too were taken over or made anew, each with a file here. Three were left, as they only gain speed: `bug-full-links-earned-turns.md`, `bug-lookups-after-a-restart.md` and `bug-purge-rushed-checkpoints.md`. So was `bug-a-quarter-of-the-retries.md`, which concerns only the load generator.

Its `bug-rare-seeds-stall.md` lists six of 16,000 seeds that made no progress. Nobody has traced them, and they run only on that commit.

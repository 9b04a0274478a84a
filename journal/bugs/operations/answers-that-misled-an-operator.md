# Two commands' answers misled an operator

A model found them by following the manual with mistaken input.

| Command | It said | Cause | Now |
|---|---|---|---|
| `finish-upgrade`, sent to a node of v0.8.0 | `The upgrade is finished: the cluster writes format 7.` | The node answers for its own release, and the command printed that as it came. | It adds that the node runs an earlier release, and what to do. |
| `regions remove` of a misspelt name | Describe that region, and run `init`. | A removal first has every node list the region, as an addition does, and showed the addition's advice. | It says that the node knows no such region. |

The first still exits with 0. An error would be wrong when that earlier upgrade is the one that the operator means to finish, which the changelog asks of those who come from v0.7.0.

Four more errors were true but named no remedy: an unknown authority, a missing client certificate, a password without `--user`, and a command that the node's release lacks.

**Tests.** `TestFinishingAnEarlierUpgradeSaysSo`, `TestRemovingAnUnknownRegionDoesNotAdviseDescribingIt` and `TestAnErrorNamesItsRemedy`.

# Peers need no name server

**Problem.** Every dial looked its peer's name up, and kept nothing. A connection ends after a second without an acknowledgement, so any short cut made the whole cluster depend on the name servers. And a dead peer was dialled, and so looked up, five times a second for each class of traffic.

| Script in `test/faults/links` | v0.6.0 | Now |
|---|---|---|
| `dns_outage_stops_the_cluster.py`: silent name servers, and a cut of 2 s | No writes until they answer | Writes 0.4 s after the cut |
| The same with `--first`: one of two is silent | 15 s | 0.4 s |
| `restart_needs_the_name_servers.py`: all nodes lose power meanwhile, and a gateway restarts | No writes in 40 s | Writes after 9.5 s |
| `dead_peers_flood_the_resolver.py`: queries a second from each node, for three dead peers | Over 320 | 4 |

## Design

Package `transport/resolver` keeps the last answer for each name, and uses it whenever a lookup fails or takes over 100 ms.

- **"No such host" erases nothing.** Kubernetes withdraws the name of a pod that is not ready, and a broken zone gives the same answer.
- **All nodes' names are looked up ahead,** twenty a second at a start and then one a second. A takeover makes processes talk that never have.
- **A lookup outlives its dial.** The dial's 2 s never got past the 5 s that a silent first server is given.
- **The pause between lookups grows** by a quarter on average, to 15 s, and is reset when the peer is heard from. Doubling would leave a gateway, which nobody dials, blind to a moved node for as long again as that was away.

## Options

These were weighed, and not built.

| Option | Why not |
|---|---|
| Dial the address that last worked, and look up only if that fails | It never follows a name while the old host still answers. The check for twins would look in the wrong place, and a gateway would stay with a cluster that its names have left. For the same reason an address that an answer has overruled is no fallback. |
| Learn a peer's address from its incoming connection | Behind a proxy or a NAT that is not the peer's. |
| Spread IP addresses through the directory | A format change, and a name may resolve differently in each region. |
| Tie saved answers to this machine's own IP address | A pod that is made anew on its volume gets another, and is the case that needs them. |

## Restored copies

A copy of a cluster may use the same names for other hosts. Saved answers must not lead it to its original, so they count only in the scope that they were saved in. For a node that is the founding, the token key, the machine's id, and the imprint of the `log` folder, which no copy of files keeps. A restore draws a new founding, so it is enough alone. A gateway has no folder, and starts without a founding. In v0.7.0 its scope was the token key and the machine's boot.

That scope did not help a gateway that is pointed at a copy with the same token key, by changing what the names resolve to, and restarts without a reboot. We first thought that it took a failed lookup to mislead it. A review found that a lookup of over 100 ms was enough, as saved answers got the same short grace as any other. With name servers that took 0.5 s, `names_move.py` showed the gateway connected to the old address, where it stayed. A node that listens at its own name had the same fault: it would bind to its former IP address, or exit.

| Option | Outcome |
|---|---|
| Save the founding with a gateway's addresses | Not built. The original has that very founding, so it passes. |
| **Use saved answers only once all their lookups have ended, or after 6 s** | Chosen. That outlasts one silent name server. A restart while all are silent takes 9.5 s in place of 3 s. |
| **One moved name voids all of a gateway's saved answers** | Chosen, as a copy may lack some of the names. Nodes keep theirs: a pod's own name moves at each restart. |
| Close only the misled gateway's connections | Not built. A dial that is under way would slip through. The gateway starts again, as it does for a new founding: 4 s after the name servers returned. |

One case was left, and cannot be told from a plain outage: the names have moved, and no name server answers. So gateways [no longer save any answers](../bugs/clients/gateway-stays-without-name-servers.md).

**Tests.** `test/faults/links/names_move.py`, those of `transport/resolver`, `TestAPeerIsDialledAgainWhileTheNameServersFail`, and `TestAddressesOutliveARestartButLeadNoCopyToItsOriginal`.

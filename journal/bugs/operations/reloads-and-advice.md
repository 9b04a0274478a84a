# Bad files that were reloaded, and advice that hid the safe way

## Reloads

A bad file should change nothing. We cut each of a node's files at every byte, and reloaded it.

| File | Cuts that were taken | Effect |
|---|--:|---|
| `ca.pem` with two authorities | 607 of 1,213 | The second was dropped, and with it the peers that it had signed. Go's parser skips an unfinished block. A chain in `cert.pem` lost its tail in the same way. |
| `topology.toml` | 22 of 2,068 | The list of good certificates comes last. Without it revoked members were admitted, and with a part of it live ones were revoked. |
| `homestead.toml` | 3 of 722 | A cut between two users removes the later ones. |

A block without an end is now refused. So is a list that lacks a node, if the last one had them all. That check is only for reloads, so that files which started before still start.

A cut between two users, gateways or certificates leaves a file that someone could have meant. [A closing mark](../storage/file-cut-between-entries.md) now shows it.

Reading also showed that a clients' certificate was served before it was valid, so that every new client would refuse the node. The former one now stays until then.

## Advice

Status showed two safe steps and two risky ones. With one node stopped and one disk filling, those two took the safe places. It then offered `start-empty` or `found`, and never said that putting the folders back loses nothing. Further safe steps now share one line. Hiding the risky ones instead was rejected, as a safe step that cannot be done would hide them for ever.

`finish-upgrade` cannot be undone, yet it was the first advice for an upgraded cluster that was in trouble for no named reason. It now comes after the advice to wait.

# Revoking a removed member

## Problem

A gateway was left out of the description, the password was changed, and every node was restarted. The gateway still wrote, with the old password: peers checked only that the cluster's authority had signed its certificate.

Three things had to hold. Nodes are added without restarting the others. Certificates from v0.2.0 carry only a name. And nothing recorded which gateways there had been.

## Options

| Option | Verdict |
|---|---|
| A list of revoked certificates | Every `init` issues new ones and overwrites the old, so their serial numbers are lost. |
| A list of removed names | It misses a gateway that was removed earlier, or whose folder was deleted. A name that returned would revive its stolen key. |
| A list of members | Running nodes would refuse every new one. |
| A new authority at each removal | It takes two rolling restarts, and a new `ca.pem` for every client. |
| Revoke at `nodes drain` | A drain can be undone, and gateways are never drained. |
| **A list of members that knows its own age** | Each `init` numbers its certificates. A list judges those up to its own number, and admits later ones. |

An old certificate has the number 0, and so is good exactly while its name has been listed without a break. No clock is compared. The number is at least the Unix time only so that it still rises if the list was restored from an old copy.

## What is left

The list travels in `topology.toml`, so a node refuses a removed member only once it has been restarted with the new file. Gossip could spread a signed list sooner. Clients have no list, and go on trusting the removed certificate for its own host's name. The key for session tokens is replaced only by hand.

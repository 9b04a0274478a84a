# A process that had just started asked for `finish-upgrade`

`homestead verify --seed 11 --splits 3` found it, in the second run after fields' expiry was added to it. A node that had been wiped answered `HPEXPIREAT` with `ERR this needs format 8`, in a cluster that was founded in that format. Every gateway was as exposed at each start, since it stores nothing.

That error is final, so a client does not try again. It was worst for `SUBSCRIBE`: a library that connects again after a gateway's restart subscribes only once, and then hears nothing.

**Cause.** A process writes format 7 until it has heard of its founding, and the server took that for the cluster's format. The founding's id was also published a moment before its format.

**Fix.** The server is given no format until the host has adopted one. Until then the commands of format 8 get `TRYAGAIN`, as do the scripts of a user with `erase = false`, which got `NOPERM`. A subscriber is closed, as it is whenever it cannot be served.

**What is left.** `INFO` shows `cluster_format:7` meanwhile. A node that was down during `finish-upgrade` gives the old error until its first frame from a peer.

**Tests.** `TestAProcessThatHasJustStartedTellsNobodyToFinishAnUpgrade` in `internal/redis/server`, and `TestAGatewayKnowsTheFormatAsSoonAsTheFounding` in `internal/core/host`.

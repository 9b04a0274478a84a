# A gateway that was upgraded first told no node of a `WATCH`

**Found by** a model, testing upgrades. After `finish-upgrade`, ioredis's first `WATCH` there was refused, and later ones could be lost unnoticed.

**Cause.** A channel remembered which format its peer had read before the upgrade. Newer messages were dropped, so none caused the call that would have corrected that.

**Fix.** A peer is taken to read at least what a handshake would require of it.

**Tests.** `TestANodeReadsTheClustersFormatWhateverItLastSaid` and `clients/gateway_upgraded_first_tells_no_node_of_a_watch.py`.

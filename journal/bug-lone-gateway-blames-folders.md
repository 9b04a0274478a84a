# Bug: a gateway that has reached no node blames missing folders

Open. **Found by** a model, testing [gateways without name servers](bug-gateway-stays-without-name-servers.md).

**How it showed.** The nodes were taking writes. The `/readyz` of a gateway that had started during an outage of DNS advised stopping every node and mounting its volumes.

**Cause.** `reportFounding` gives a gateway the words of a node that knows of no data. No fix has been tried. Status groups processes by those words, so it must learn any new ones.

**Test.** `links/gateway_without_dns_advises_stopping_every_node.py` is expected to fail.

# A gateway that had reached no node blamed missing folders

**Found by** a model, testing [gateways without name servers](gateway-stays-without-name-servers.md).

**How it showed.** The nodes were taking writes. The `/readyz` of a gateway that had started during an outage of DNS advised stopping every node and mounting its volumes.

**Cause.** `reportFounding` gave a gateway the words of a node that knows of no data.

**Fix.** A gateway has words of its own. They say to check its lookups and links, and to ask a node.

**Tests.** `TestAGatewayIsReadyWhileItReachesCells` and `links/gateway_without_dns_advises_stopping_every_node.py`.

# A gateway stays with a cluster that its names have left

**Open. Found by** a model, reviewing [the saved addresses](name-servers.md#restored-copies).

**How it shows.** The nodes' names are pointed at a restored cluster with the same token key, while the original runs on. A gateway restarts while no name server answers, and serves the original until one does.

**Why nothing can tell.** Take a second run, in which the names have not moved. The gateway has the same files, and hears the same nodes. Only a name server knows the difference. To wait in both would bring back the outage that saved addresses were made to end. Nor would it keep clients from the original, as a gateway that does not restart stays connected to it.

**Test.** `TestAGatewayWithoutNameServersLeavesAClusterThatItsNamesHaveLeft` is expected to fail.

# A gateway stayed with a cluster that its names had left

**Found by** a model, reviewing [the saved addresses](../../decisions/name-servers.md#restored-copies).

**The problem.** The nodes' names were pointed at a restored cluster with the same token key, while the original ran on. A gateway restarted while no name server answered, and served the original until one did.

**The cause.** It went by the addresses that it had saved. Nothing else could tell: if the names have not moved, the gateway has the same files, and hears the same nodes. So it either serves in both cases, or waits in both.

**The fix.** It waits. A gateway saves no addresses, and its log says that the name servers have not answered. Nodes still save theirs, as their folders name their founding.

**The cost.** A gateway that restarts during an outage of all name servers serves nobody until that ends, as was already so after a reboot. If it listens at a name, it exits. So `links/restart_needs_the_name_servers.py` now fails, and passes only with `--nodes`. A gateway that keeps running stays with its cluster, as any client's open connection does.

Two ways to have both were weighed later, and neither is safe. Saved addresses could count only after a crash, but an operator may restart a gateway with SIGKILL. Or the nodes at those addresses could confirm that they still have their names, but they cannot look them up either.

**Tests.** `TestAGatewayWithoutNameServersLeavesAClusterThatItsNamesHaveLeft` and `links/names_move.py`.

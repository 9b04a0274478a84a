# A node that nobody answered ran a transaction without its `WATCH`

**Found by** a model, testing clients, in two ways. A node came back from a crash before its links did. And the crash of a node with 10,000 watchers stalled the other two for 4 to 11 s. Each time ioredis overwrote deposits.

**Cause.** A round that no other node answered counted as finding no lost `WATCH`. The stall came from going through the whole ledger for each claim.

**Fix.** A process that nobody answers refuses each connection's first transaction. A node then takes no `WATCH` either, as it could tell nobody. A question takes one pass over the ledger.

**Cost.** While a region's nodes are down, each connection of ioredis to a gateway has one transaction refused, and each `WATCH` takes 0.1 s longer. A program that opens a connection for each transaction gets none through.

**Mended later.** That cost hit programs that never use `WATCH`. A gateway learns through the other regions whether its own has ever had one. If not, it now runs first transactions, and refuses a `WATCH` instead, which nobody would note. `clients/lone_gateway_refuses_first_transactions.py` shows it, and with `--watched` what remains. A gateway also goes on telling of its open `WATCH`es until a node answers, as one that was taken during a cut stayed unknown after it.

**Left.** A gateway that is cut off from its region's nodes still takes a `WATCH`, which no other gateway or node knows of until the cut has healed. The nodes see the same as if it were switched off, and it sees the same as if they were dead. Refusing the `WATCH` was tried. With the region's nodes dead, it refused every watched transaction through the gateway, for as long as they stayed down. Those run now, and ran in v0.7.0. Claims on one partition still cost their number times its `WATCH`es.

**Tests.** `TestANodeThatIsCutOffTakesNoWatchAndNoFirstTransaction`, `TestALoneGatewayRunsFirstTransactionsIfItsRegionHasNeverHadAWatch`, `TestAGatewayTellsOfAWatchOnceItsCutHasHealed`, `TestAQuestionTakesOnePassOverTheLedger`, `clients/cut_off_node_runs_a_parted_exec.py` and `clients/many_lost_watches_stall_the_region.py`.

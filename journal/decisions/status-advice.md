# A status that says what to do

Status printed each node's waits, each with all its remedies. In a restore of 12 nodes that came to 12,667 characters. It also showed `0/3` nodes ready for regions that were serving their users, since readiness covers far regions' lanes too.

**Who can read and write** is now tried, by a read in each shard for each region's users. Working it out from the lanes' owners alone was the first idea. But that cannot tell whether a region's own nodes reach those owners, which is what decides where to send its users. A healthy cluster is not probed, so scripts that poll it cost no more than before.

**Each cause once.** Nodes' complaints are grouped by their words, leaving out figures and nodes' names. Grouping by the exact text is not enough, since each disk has its own free space, and each shard may wait for other nodes' folders.

**Advice** still comes from the nodes, which alone know whether an order would be taken. Status takes their sentences apart, and adds the address and the flags. New fields would have been cleaner, but status matters most amid an upgrade, when some nodes would not send them. The simulation's operator reads the same sentences, and a cluster test pastes the commands into a shell, so a change of wording that breaks this is noticed.

A command that can lose writes is never first, and always stands under its condition. With 12 nodes on copies of their folders, status now takes 15 lines, and under 1,500 characters.

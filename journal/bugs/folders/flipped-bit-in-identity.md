# One flipped bit in `identity` kept a node down

**Found** by a model, testing the store on real processes.

**How it showed.** The node exited at every start with `holds the data of "clurter …"`, and advised emptying the folder. A block of zeros did the same.

**Cause.** `identity` has no checksum. Any text but the node's own was taken for another node's or a later release's, before the labels in `store` and `log` were read. Those have the same identity, with a checksum.

**Fix.** The text counts as damage if a sound label is the node's own, and the text is either no well-formed identity or one byte from the node's. The node then goes by the labels, as it does if the file is missing, and writes it again. It costs nothing.

A checksum in the file would not do, as v0.7.0 compares all of it, and must be able to use the folder until the upgrade is finished. Trusting the labels against any text would admit a later release's folder, a restore that did not finish, and another node's folder with this one's volumes mounted in it. All three are still refused.

**What is left.** Damage to several bytes that leaves a well-formed identity, or names a later format, cannot be told from those. Deleting `identity` then starts the node. A folder from before v0.6.0 has no labels, and is still refused.

**Tests.** `TestADamagedIdentityIsWrittenAgainFromTheLabels` flips every bit. `TestOnlyTheNodesOwnLabelsExcuseAnIdentityAndOnlyADamagedOne` has the refusals. The script is `folders/flipped_bit_in_identity_keeps_a_node_down.py`.

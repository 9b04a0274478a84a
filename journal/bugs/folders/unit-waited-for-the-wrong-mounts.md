# The shipped unit did not wait for a node's own volume

**Found by** a model, following the manual as an operator.

**How it showed.** The manual said to mount a volume on the node's folder, and that the unit waits for it. `systemd-analyze verify` showed no order between the two. With `nofail` the node could start first, on an empty folder, and would copy its data again. Since [missing volumes lose no writes](missing-volumes-lose-writes.md), that costs only time.

**Cause.** The unit named `/var/lib/homestead`, and `init` puts the data in a folder of the node's name below that. Our own fix had never been put to systemd.

**Fix.** A fixed unit cannot know the name, and `RequiresMountsFor` takes no pattern. So `init` writes a drop-in with the node's real paths, `volumes.conf`, which also covers another `dir`. The unit keeps its line, for settings that are written by hand.

**Cost.** One more line in the steps of an installation.

**Tests.** `TestTheUnitIsToldOfANodesOwnVolumes`, and `operator/unit_does_not_wait_for_the_folder.py`. The tester's script now installs the drop-in, as the manual says, and is otherwise unchanged.

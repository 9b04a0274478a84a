# Bug: an import could miss keys that left a node and came back

**Found by** a model, reading the import. No whole import has been seen to miss one.

**The problem.** A key that migrates from a node that has yet to be scanned to one that has been is in neither scan. The import starts again if any node's slots or epoch change, but a migration that is begun and undone between two surveys changes neither. The count of keys still catches that, except for keys that expire on Redis, which may count overdue ones.

**Fix.** A node's version now has its count of `MIGRATE` commands.

**Cost.** No import from a cluster finishes while keys are being migrated.

**Test.** `TestASurveyShowsThatKeysHaveLeftANodeAndComeBack`.

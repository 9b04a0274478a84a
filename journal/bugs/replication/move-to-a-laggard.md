# Users moved to a region that was far behind

**Found by** a model, testing replication. Twelve users wrote once through a region with thin links, moved there, and were refused everywhere for 46 s.

**Cause.** A region was welcome as a home if it owned its own lane. It could not write until it had applied the handoff, at the end of a lane that it was far behind in.

**Fix.** It must also be keeping up with the lane that the partition leaves, by the measure that already decides whether it is sent new entries. Asking for a steady cell instead would bar all moves for three seconds after each change of leader.

**Cost.** None. A region that falls behind just after a handoff still holds that user up.

**Test.** `TestNobodyMovesToARegionThatIsFarBehind`.

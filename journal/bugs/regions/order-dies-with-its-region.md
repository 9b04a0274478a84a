# An order to add or remove a region died with the region that took it

**Found by** a model, tracing why four simulations failed once [epochs had grown longer](../replication/epochs-beyond-a-leap.md).

**How it showed.** `regions add eu-north` was stored through eu-west, which died within a second. The addition never began. `regions remove eu-west` was then refused, as the addition had come first, until an operator repeated that.

**Cause.** An order claims its number with a key, and then goes into the record of the region that took it. Other regions learn of records only by gossip, once a second.

**Fix.** The record is in the store, which outlives its region. While a region is silent, the others' managers read its record from there.

**A first attempt** had each manager carry out any order that had claimed its number. That cost a healthy cluster a read every 5 s, and would have carried out an interrupted order long after its operator had given up on it.

**Cost.** While a region is silent, one strong read in each other region every 5 s.

**Test.** `TestAnOrderOutlivesTheRegionThatTookIt`.

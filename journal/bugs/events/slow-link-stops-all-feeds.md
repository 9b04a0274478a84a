# One slow link stopped all of a shard's feeds

A model found it, testing sends and feeds, with `test/faults/events/slow_link_stops_all_feeds.py`. A change of 5 MB was too large for the link to its stream's home. It was offered for ever, and no later change reached any other stream.

**Causes.** No retry ever gave up. And all streams shared one reader of the log, which stops once it holds 4 MiB. A stream whose shard was down did the same.

**Giving up.** Each step that may be refused for its size keeps an `obstacle`. After ten seconds of "too large for the link", or a minute without the time or the room for it, it tries a lesser step. Here that is the same batch with its values omitted. If the lesser step fails too, the size was not to blame, and the count starts again. So an outage omits nothing. Sending one value in parts would not help, as the stream's home must still write it whole.

**Going on alone.** A stream that fills the reader for three seconds is set aside. Its changes are forgotten, and it is offered an empty batch each second. Once it takes one, a further reader catches it up from the log. Progress is stored only as far as every stream has got. One fixed second reader was simpler, but a stream that had recovered would wait there for one that had not.

**Cost.** A reader may meet `omitted` for any change of over 96 KiB. A shard's relay may hold five times the memory for changes.

**The same mistake elsewhere.** At first, a new relay read again from where the stuck stream had stopped, and the healthy ones waited for that or shared its gap. From format 7, the stored progress also says how far those have got. And after an order that gives up data, all of a shard's feeds waited until the last stream had been told of the gap. Each stream now waits only for its own. The list of feeds must be back first, so a shard waits for the one that has that, which in turn waits for all.

**Tests.** `TestAChangeThatIsTooLargeForItsLinkIsOmitted`, `TestADeadStreamHoldsUpNoOther` and `TestAStreamThatCannotBeToldOfAGapHoldsUpNoOther` in the simulation.

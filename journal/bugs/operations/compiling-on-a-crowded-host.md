# Long scripts failed to compile on a crowded host

CI showed it, in `TestRunawaysAreStopped`, after [the compiler got a limit on time](../scripts/library-call-outruns-the-limit.md). No release had it. Two sources of 240 KB were compiled side by side. One got `TRYAGAIN`, and the other passed the limit before it had run.

**Causes.** A script waited only 250 ms for another to compile. That was too little for the product too, as a job queue loads many long scripts as it starts. And the test is about running, but had come to depend on how fast its sources compile.

**Fix.** The wait and the compiling now share the 1.2 s, and a script that has had to wait gets `TRYAGAIN` if that runs out. The package's tests lift that one limit. `TestTheCompilerObeysTheLimit` sets it to 50 ms for a source that takes seconds, so a slower host cannot fail it.

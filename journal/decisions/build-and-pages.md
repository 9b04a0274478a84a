# Huge pages, and a profile-guided build

Three gains that need no change to any algorithm.

## Huge pages

### Problem

A node's caches are read at random, so most lookups miss the TLB: 191 ns a miss, against 147 on huge pages. Under a hypervisor a first touch is dear too. On twelve virtual machines, kernel time about equalled user time while heaps grew. The manual asked for `transparent_hugepage=always`, but many distributions ship `madvise`, and Go has given no such advice since 1.21.

### Options

| Option | Verdict |
|---|---|
| Keep asking the operator | A setting for the whole machine, which a container cannot make. |
| Map the caches outside the heap | Covers only the caches. Their records are handed to readers with no count of references, which only the collector makes safe. |
| Advise the heap's mappings every second | New memory is touched before it is advised, so it keeps every small fault, and waits for `khugepaged`. |
| **Grow the heap once at the start, advise it, and free it** | Three lines, and no memory until it is used. |

The runtime maps each new part of the heap afresh, which drops any advice given ahead of it. But it never unmaps one, and fills low addresses first. A test watches that, since it is no promise of Go's.

The first version grew the heap with `make`, and now and then a node began by touching all of it: Go clears a whole block if its first page has ever been used. A test of peak memory showed 4 GB where there had been 850 MB. `strings.Builder` allocates without clearing.

The prepared part is one and a half times `memory`, which is what the heap reaches at `GOGC=50`, and never over `GOMEMLIMIT`. Twice `memory` could pass the machine's size, and the kernel would refuse that mapping.

### Gain

The reference at 400,000 operations a second, with 300,000 users, for 12 s on one 32-core host. The two builds alternated, and differed in nothing else.

| | Operations a core-second | Write p99, ms | Peak memory, MiB in all |
|---|---|---|---|
| Small pages | 53,251, 50,271, 49,400 | 77.9, 78.2, 78.1 | 8,844, 8,508, 8,592 |
| Huge pages | 52,518, 53,833, 55,201 | 77.6, 78.0, 77.6 | 8,457, 8,824, 8,842 |

That is 7% by the medians, and the first pair went the other way. An earlier trial had shown 12%. The whole runs, which include loading and so most first touches, took 8% less CPU, with no overlap.

## The program's code

**Decision.** As it starts, a node asks the kernel to move its code to huge pages (`MADV_COLLAPSE`). That saves about 1% of the CPU of a program that has been installed, and nothing where it runs as the linker left it, as in all of the manual's runs.

I found this through a control. In [a comparison of builds](../measurements/the-shops-account.md#small-changes), two of the same source differed by 2.7%, and the slower had been copied with `cp`. The linker's file is cached in huge pages, which the kernel maps as such, so [an earlier trial](../measurements/flat-profile.md#what-failed) had found nothing to gain. A copy had none, and nor had a file that was dropped from the cache and mapped again.

These are percent of the CPU of a copy without the change. Each column is three runs, by that page's method.

| | First | Second | Third | Fourth |
|---|--:|--:|--:|--:|
| **The code is collapsed** | 98.3 | 100.8 | 98.9 | 97.9 |
| Its constants too | 97.8 | | 98.6 | 98.8 |
| The linker's own file, without the change | | 99.6 | | |

It was the cheaper in nine runs of twelve. So the gain is little more than the noise, and the 2.7% was partly chance. The constants add nothing, and would keep 26 MiB more resident.

It takes 10 to 23 ms once, beside the start, and keeps all 24 MiB of the code in memory, which a machine's processes share. It does nothing where huge pages are set to `never`, before Linux 6.1, or on a file system that has none for programs, as tmpfs here had not. It has run only on ext4 under Linux 7.3.

## A profile-guided build

`go build` uses `cmd/homestead/default.pgo` by itself, so there is no step to forget. The profile merges two from `bench --profile`, of the reference and of `history-json.json`, so that neither path is tuned at the other's cost. Its file names are left out, as the compiler goes by functions. Tests build with `-pgo=off`, since a profile has the standard library compiled again.

Measured as above, on a later build:

| | Operations a core-second | Write p99, ms | CPU of the whole run, s |
|---|---|---|---|
| Without | 61,898, 59,054, 61,223 | 72.5, 72.3, 72.1 | 289, 256, 252 |
| With | 60,151, 62,072, 63,053 | 71.9, 72.1, 72.6 | 248, 251, 247 |

That is 1 to 3%, at the edge of the noise, where an earlier trial had shown 6%. I suppose that less is left to inline now that reads have a short path, and much of the rest is the kernel's. It stays because it costs no code. To renew it:

    go tool pprof -proto reference/cpu.pprof history/cpu.pprof > cmd/homestead/default.pgo

Take those from a build with `-trimpath`. Today's profile merges four: `shop.json` at 400,000, the reference at 1,000,000, the reference over unpipelined connections with TLS, and `history-json.json` at 300,000 with 64 MiB a node. In the shop it [saves 2.2%](../measurements/the-shops-account.md#small-changes), and 3.6% of the time outside the kernel.

# A pop with a short timeout took a job 4 s later

**Found by** a model, testing clients. While a region's nodes were down, `BLPOP key 0.1` through its gateway answered after 4.2 s. A client that had given up by then lost the job.

**Cause.** A blocking read made up to four calls in a row, each with a deadline of its own. With the local cell down, each takes 1.3 s on a busy partition.

**Fix.** The calls after the timeout share the time of one request, and none starts a second after it. A first attempt that ends well after the timeout is also the last.

**Cost.** Under such a fault, a wait may end in `TRYAGAIN`: if something came just before its timeout, or if it has `$` and a timeout under 0.3 s.

**Tests.** `TestNoCallStartsLongAfterAWaitsTimeout` and `clients/short_pop_outlasts_its_timeout.py`.

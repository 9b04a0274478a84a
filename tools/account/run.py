#!/usr/bin/env python3
"""Prints where the nodes' CPU goes in the shop's burst, in µs a write and a read.

    tools/account/run.py GENERATOR BINARY [--rate 400000] [--seconds 60]

GENERATOR is the build that runs `bench`, and BINARY the one that runs the nodes. It needs Linux, and the right to run
`perf record -a`. Samples go to their parts by the names of functions, so check RULES when those change.
"""
import argparse, collections, functools, pathlib, re, statistics, subprocess, sys, tempfile

SHOP = pathlib.Path(__file__).parents[2] / "workloads/shop.json"
HERTZ = 499
MARGIN_SECONDS = 2  # at each end of the burst
PROGRESS = re.compile(r"\s*(\d+) s\s+(\d+) reads.*?(\d+) writes")

REQUEST, APPLY, SAVE, LOG = "Admitting, running, answering", "Applying", "Checkpoints and merges", "Log and note"
TCP, UDP, RAFT, WAKE = "TCP between nodes", "Repeats over UDP", "Raft, lanes, host", "Sleeping and waking"
BLOCKS, MEMORY, COLLECTOR, OTHER = "New segments of the log", "New pages of memory", "Collector", "Other"
WRITE_PARTS = [REQUEST, APPLY, SAVE, LOG, TCP, UDP, RAFT, WAKE, BLOCKS, MEMORY, COLLECTOR, OTHER]
LOOKUP, SOCKETS, PARSE = "Looking up and replying", "Clients' sockets", "Parsing and the connection's turn"
SHARED_PARTS = [SOCKETS, PARSE]  # A read and a write each pay the same for these.

# A sample belongs to the first of these that any of its frames matches.
WHOLE_STACK = [
    (MEMORY, r"asm_exc_page_fault|__x64_sys_madvise"),
    (COLLECTOR, r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)"),
    (APPLY, r"store\.\(\*Bank\)\.(ApplyBacklog|stepBacklog)"),
    (BLOCKS, r"directio\.Reserve"),
    (LOG, r"storage/(wal|marks)\.|sys/directio\."),
    (SAVE, r"cell\.\(\*Cell\)\.save|store\.\(\*(volume|frozenBank|retirement)\)\.(commit|fill|retire|run)|pebble.*[cC]ompact"),
]
# Otherwise it belongs to the innermost frame that matches one of these.
RULES = [
    (SOCKETS, r"server\.\(\*conn\)\.(receive|write)$|inbound\.\(\*Reader\)\.Receive|outbound\.\(\*Writer|\.sendTogether"),
    (LOOKUP, r"backend\.LookUp|\(\*Host\)\.LookUp|\(\*Finder\)|\(\*conn\)\.(readPlain|appendPlain|lookUp)|\(\*member\)\.answer"),
    (REQUEST, r"\(\*conn\)\.(execute|submit|dispatch|throttle|run$)|\(\*pending\)\.|core/(router|forward)\.|\(\*(Sequencer|Cell)\)\.(execute|run|Expect|Submit)"),
    (REQUEST, r"cell\.forwarding\.|\(\*sequencing\)\.(Append|Fetch)|startLoads|\(\*Bank\)\.fetch"),
    (PARSE, r"server\.\(\*(conn|Server)\)\.(serve|runInput|readRequests|runBatch|parseBatch|sendInTurn)"),
    (APPLY, r"\(\*Cell\)\.applyEntry|store\.\(\*Bank\)\.(Apply|apply|Defer)"),
    (UDP, r"transport\.\(\*(repeater|endpoint|assembler|shredder)\)|deliverRepeat"),
    (TCP, r"transport\.\(\*(connection|reader|watchedSocket|Transport)\)|netem\.|\(\*Socket\)\.Send(Both)?$"),
    (RAFT, r"core/(host|cell|group|lane)\.|etcd\.io/raft"),
    (WAKE, r"poll\.\(\*(poller|Loop|timerHeap)\)|runtime\.(mcall|sysmon|mstart|schedule)|sys/thread\."),
]


@functools.cache
def part_of_frame(frame):
    """Returns the frame's rank in WHOLE_STACK, and its part by RULES."""
    rank = next((i for i, (_, pattern) in enumerate(WHOLE_STACK) if re.search(pattern, frame)), len(WHOLE_STACK))
    return rank, next((part for part, pattern in RULES if re.search(pattern, frame)), None)


def part_of(stack):
    """The stack's innermost frame comes first."""
    ranks, parts = zip(*map(part_of_frame, stack))
    if min(ranks) < len(WHOLE_STACK):
        return WHOLE_STACK[min(ranks)][0]
    part = next(filter(None, parts), OTHER)
    return SOCKETS if part == TCP and SOCKETS in parts else part


def descendants(pid):
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, text=True, check=False).stdout.split()
    return children + [below for child in children for below in descendants(child)]


def profile_burst(options, samples):
    """Runs the shop. Returns the nodes' pids, the seconds sampled, and the reads and writes of each."""
    command = [options.generator, "bench", "--binary", options.binary, "--workload", SHOP, "--rate", options.rate, "--users", 100_000,
               "--seconds", options.seconds, "--warmup", "5s", "--await-saving=false", "--emulated-disks"]
    first, last = options.seconds // 2 + MARGIN_SECONDS, options.seconds - MARGIN_SECONDS
    perf, reads, writes = None, [], []
    with tempfile.TemporaryFile("w+") as report:
        bench = subprocess.Popen(list(map(str, command)), stdout=report, stderr=subprocess.PIPE, text=True)
        for line in bench.stderr:
            second, read, written = map(int, match.groups()) if (match := PROGRESS.match(line)) else (0, 0, 0)
            if second == first:
                pids = descendants(bench.pid)
                perf = subprocess.Popen(f"perf record -q -a -g -e cpu-clock -F {HERTZ} -o".split() + [samples, "sleep", str(last - first)])
            elif first < second <= last:
                reads.append(read)
                writes.append(written)
        bench.wait()
        report.seek(0)
        print(*(line for line in report if line.startswith("summary")), sep="", end="")
    if perf is None or perf.wait():
        sys.exit("bench did not reach the burst, or perf failed")
    return pids, last - first, statistics.fmean(reads), statistics.fmean(writes)


def stacks(samples, pids):
    text = subprocess.check_output(["perf", "script", "-i", samples, "--pid", ",".join(pids), "-F", "pid,ip,sym", "--no-inline"], text=True)
    for sample in text.split("\n\n"):
        if stack := [line.split(None, 1)[-1] for line in sample.strip().splitlines()[1:]]:
            yield stack


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("generator")
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=400_000)
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        pids, seconds, reads, writes = profile_burst(options, f"{folder}/perf.data")
        counts = collections.Counter(map(part_of, stacks(f"{folder}/perf.data", pids)))
    busy = {part: counts[part] / HERTZ / seconds * 1e6 for part in WRITE_PARTS + SHARED_PARTS + [LOOKUP]}  # µs a second
    shared = {part: busy[part] / (reads + writes) for part in SHARED_PARTS}
    write = {part: busy[part] / writes for part in WRITE_PARTS}
    write[REQUEST] += sum(shared.values())
    for whole, parts in ("A write", write), ("A read", {LOOKUP: busy[LOOKUP] / reads} | shared):
        for part, micros in (parts | {whole: sum(parts.values())}).items():
            print(f"{micros:7.2f}  {part}")
    print(f"{sum(busy.values()) / 1e6:7.2f}  Cores, for {reads:.0f} reads and {writes:.0f} writes a second")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs the scripts of this folder side by side, each on cores, a loopback and a /dev/shm of its own. See README.md."""
import argparse, concurrent.futures, contextlib, os, pathlib, queue, re, signal, subprocess, sys, tempfile, time

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parent.parent
ISOLATE = ["unshare", "-nm", "sh", "-c", 'ip link set lo up && mount -t tmpfs shm /dev/shm && exec "$@"', "-"]
LIMIT_SECONDS = 900
VOID = re.compile(r"\bvoid\b|FileNotFoundError|ModuleNotFoundError")  # the script never got to its bug
RELEASES = {"v0.2.0": "84b0eaa", "v0.3.0": "30c2e6e", "v0.5.0": "093aae1", "v0.7.0": "0afbe02d", "v0.8.0": "affb8150"}


def listed(name):
    return [words for line in (HERE / name).read_text().splitlines() if (words := line.partition("#")[0].split())]


def cases():
    """Each script, or else its lines in variants.txt."""
    variants = listed("variants.txt")
    for path in sorted(HERE.glob("*/*.py")):
        script = str(path.relative_to(HERE))
        if path.parent.name != "lib":
            yield from [v for v in variants if v[0] == script] or [[script]]


def fetch_modules(chosen, scratch):
    """Fetches the Go modules that these cases build with, as they have no network. One that still lacks a module says so."""
    text = "".join((HERE / case[0]).read_text() for case in chosen)
    files = [HERE / "clients/earlier_go_redis.mod"] if any("earlier_go_redis" in case[0] for case in chosen) else []
    for release, commit in RELEASES.items():
        if f'"{commit}"' in text and f"OLD_{commit}" not in os.environ:
            for kind in "mod", "sum":
                with open(f"{scratch}/{release}.{kind}", "w") as file:
                    subprocess.run(["git", "show", f"{commit}:go.{kind}"], cwd=ROOT, stdout=file, check=False)
            files.append(f"{scratch}/{release}.mod")
    for file in files:
        subprocess.run(["go", "mod", "download", "-modfile", file], cwd=ROOT, check=False)


def run(case, env, free):
    cores, began = free.get(), time.monotonic()
    command = ["taskset", "-c", ",".join(map(str, cores)), *ISOLATE, sys.executable, HERE / case[0], *case[1:]]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, tempfile.TemporaryFile("w+", errors="replace") as output:
        os.chmod(scratch, 0o711)  # for nodes that run as another user
        script = subprocess.Popen(command, cwd=ROOT, env={**env, "TMPDIR": scratch}, stdout=output, stderr=output, start_new_session=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            script.wait(LIMIT_SECONDS)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)  # and whatever it has left running
        passed = script.wait() == 0
        free.put(cores)
        output.seek(0)
        return passed, time.monotonic() - began, output.read().strip()[-600:]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only the cases that this regular expression matches")
    parser.add_argument("--times", type=int, default=1, help="runs of each case")
    parser.add_argument("--cores", type=int, default=4, help="cores for each run; those in load/ are left out with fewer than 8")
    parser.add_argument("--skip-failing", action="store_true", help="leave out the scripts of failing.txt")
    parser.add_argument("--quick", action="store_true", help="only the cases of quick.txt, which CI runs")
    options = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("The scripts make namespaces and mounts, which takes root.")
    failing = listed("failing.txt")
    chosen = [c for c in (listed("quick.txt") if options.quick else cases()) if re.search(options.pattern, " ".join(c)) and not (options.skip_failing and c in failing)]
    chosen = [c for c in chosen if options.cores >= 8 or not c[0].startswith("load/")]
    if not chosen:
        sys.exit(f"No case matches {options.pattern!r}.")
    cores, free = sorted(os.sched_getaffinity(0)), queue.Queue()
    shares = max(1, len(cores) // options.cores)
    for share in range(shares):
        free.put(cores[share::shares])

    counts = {"passed": 0, "failed": 0, "known": 0}
    with tempfile.TemporaryDirectory() as scratch, concurrent.futures.ThreadPoolExecutor(shares) as pool:
        env = {"NEW": f"{scratch}/homestead", **os.environ, "PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1"}
        os.chmod(scratch, 0o711)
        fetch_modules(chosen, scratch)
        if "NEW" not in os.environ:
            subprocess.run(["go", "build", "-o", env["NEW"], "./cmd/homestead"], cwd=ROOT, check=True)
        runs = {pool.submit(run, case, env, free): case for case in chosen * options.times}
        for done in concurrent.futures.as_completed(runs):
            case, (passed, seconds, output) = runs[done], done.result()
            verdict = "passed" if passed else "known" if case in failing and not VOID.search(output) else "failed"
            counts[verdict] += 1
            note = " (listed as failing)" if passed and case in failing else ""
            print(f"{verdict:6} {seconds:4.0f} s  {' '.join(case)}{note}", *([] if passed else output.splitlines()), sep="\n    ", flush=True)
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['known']} failed as expected")
    return counts["failed"] > 0


if __name__ == "__main__":
    sys.exit(main())

"""Sets the wall clock of one of the script's own processes, as `date -s` would on a machine of its own.

Linux has no namespace for the wall clock. So this changes that process's private copy of the kernel's vDSO, as Chaos Mesh's
TimeChaos does. The program is untouched, and so are its monotonic and boot clocks. Needs root and x86-64."""
import ctypes, os, re, struct

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes, libc.ptrace.restype = [ctypes.c_long, ctypes.c_long, ctypes.c_ulong, ctypes.c_ulong], ctypes.c_long
PEEK, POKE, DETACH, SEIZE, INTERRUPT, ALL = 1, 4, 17, 0x4206, 0x4207, 0x40000000


def _vdso(pid):
    return [int(x, 16) for x in re.search(r"(?m)^(\w+)-(\w+) .*\[vdso\]", open(f"/proc/{pid}/maps").read()).groups()]


def _ptrace(request, pid, address=0, word=0):
    if libc.ptrace(request, pid, address, word) == -1:
        raise OSError(ctypes.get_errno(), "the trial is void: ptrace failed")


def set_clock(pid, seconds_ahead):
    start, end = _vdso("self")
    image = ctypes.string_at(start, end - start)
    jump = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - start
    jump += 4 * image.startswith(bytes.fromhex("f30f1efa"), jump)
    offset = len(image) - 128
    assert not any(image[offset:]), "the trial is void: the vDSO has no room"
    code = b""
    if image[jump] == 0xE9:  # other clocks go on as before, with no system call
        code = b"\x85\xff\x0f\x85" + struct.pack("<i", jump + 5 + struct.unpack_from("<i", image, jump + 1)[0] - (offset + 16))
    code += bytes.fromhex("b8e4000000 0f05 85ff 7401 c3 b900ca9a3b 488b06 480fafc1 48034608 480305")
    code += struct.pack("<i", -(len(code) + 12)) + bytes.fromhex("31d2 48f7f1 488906 48895608 31c0 c3")
    entry = b"\xe9" + struct.pack("<i", offset + 8 - (jump + 5)) + image[jump + 5:jump + 8]
    base = _vdso(pid)[0]
    _ptrace(SEIZE, pid)
    try:
        _ptrace(INTERRUPT, pid), os.waitpid(pid, ALL)
        for at, data in (offset, struct.pack("<q", int(seconds_ahead * 1e9)) + code), (jump, entry):
            for i in range(0, len(data), 8):
                _ptrace(POKE, pid, base + at + i, int.from_bytes(data[i:i + 8], "little"))
    finally:
        if libc.ptrace(DETACH, pid, 0, 0) == -1:  # it has been killed meanwhile
            os.waitpid(pid, ALL)

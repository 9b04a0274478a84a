"""The manual: "at least 3 nodes". A second `init` takes a description in which a region has two nodes (one line was lost in an edit), and
revokes the third, which is active. The first `init` refuses the same file.  --control: it is the first."""
from lib.real import *

with tempfile.TemporaryDirectory() as folder:
    c = Real(build(folder), folder, tls=True)
    if "--control" not in sys.argv:
        c.init()
    c.regions["west"].pop()
    try:
        said = c.init()
    except SystemExit as refusal:
        print(refusal)
    else:
        need(False, "init took it: " + " ".join(said.splitlines()[-2:]))

"""`found` "needs every node in the description to be running".
Before anything is started, a node's name is corrected in the description, and `init` is run again. --control: it was right at once."""
from lib.real import *

scratch = tempfile.mkdtemp()
c = Real(build(scratch), scratch)
try:
    if "--control" not in sys.argv:
        c.regions["eu"][2] = "ue-3"
        c.init()
        c.regions["eu"][2] = "eu-3"
    c.init()
    c.start(*c.names())
    time.sleep(3)
    code, said = c.run("west-1", "found")
    if code and "`homestead init` into a new folder" in said:  # Follow the refusal's advice.
        c.stop(*c.names())
        shutil.rmtree(f"{scratch}/homestead-config"), shutil.rmtree(f"{scratch}/data")
        c.init()
        c.start(*c.names())
        time.sleep(3)
        code, said = c.run("west-1", "found")
    figure = f"with all {len(c.names())} described nodes running, found said: {said.strip()}"
    need(code == 0 and c.healthy("west-1"), figure)
    print(figure)
finally:
    c.close()
    shutil.rmtree(scratch, ignore_errors=True)

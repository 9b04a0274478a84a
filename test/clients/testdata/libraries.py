"""Uses stock libraries, for the test in the folder above: standalone|cluster HOST PORT.

Each line of input names a case, and is answered with "ok" or an error.
"""

import sys
import traceback

import limits
import redis
from django.conf import settings

mode, host, port = sys.argv[1:]
cluster = mode == "cluster"


def redis_py_lock():
    client = (redis.RedisCluster if cluster else redis.Redis)(host=host, port=int(port))
    for _ in range(2):
        lock = client.lock(f"python:{{{mode}}}", timeout=600)
        assert lock.acquire(blocking=False)
        assert not client.lock(lock.name).acquire(blocking=False)
        assert lock.extend(60) and lock.reacquire()
        lock.release()


def rate_limits():
    storage = limits.storage.storage_from_string(f"{'redis+cluster' if cluster else 'redis'}://{host}:{port}")
    for name, strategy in limits.strategies.STRATEGIES.items():
        hits = [strategy(storage).hit(limits.parse("2/year"), mode, name) for _ in range(3)]
        assert hits == [True, True, False], (name, hits)


def django_sessions():
    cache = {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": f"redis://{host}:{port}"}
    settings.configure(SECRET_KEY="k", CACHES={"default": cache})
    from django.contrib.sessions.backends.cache import SessionStore

    session = SessionStore()
    session["user"] = "u1"
    session.create()
    assert SessionStore(session.session_key)["user"] == "u1"


cases = {"redis-py-lock": redis_py_lock, "limits": rate_limits, "django-sessions": django_sessions}
for line in sys.stdin:
    try:
        cases[line.strip()]()
        print("ok", flush=True)
    except Exception:
        print("error", repr(traceback.format_exc()), flush=True)

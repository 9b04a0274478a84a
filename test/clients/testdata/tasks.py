"""A Celery worker and its caller: standalone HOST PORT. Each line is a number, which a task doubles."""

import sys

from celery import Celery
from celery.contrib.testing.worker import start_worker

url = f"redis://{sys.argv[2]}:{sys.argv[3]}"
app = Celery("tasks", broker=url, backend=url)
app.conf.broker_transport_options = {"global_keyprefix": "{celery}"}


@app.task
def double(n):
    return 2 * n


with start_worker(app, perform_ping_check=False, loglevel="ERROR"):
    for line in sys.stdin:
        try:
            answer = double.delay(int(line)).get(timeout=10)
        except Exception as error:
            answer = repr(error)
        print(answer, file=sys.__stdout__, flush=True)

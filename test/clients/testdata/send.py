"""Sends batches through redis-py; senders_test.go in the folder above describes them.

Usage: send.py standalone|cluster HOST PORT. Each line of input is a batch in JSON, and
is answered with its outcomes by a thread of its own.
"""

import json
import os
import sys
import threading
import time

import redis

mode, host, port = sys.argv[1:]
tuned = mode == "cluster" and os.environ.get("HOMESTEAD_TEST_TUNED")
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host=host, port=int(port))


def outcome(reply):
    # In a pipeline, redis-py puts the command before the server's words.
    return str(reply).split("caused error: ")[-1] if isinstance(reply, Exception) else "ok"


def single(words):
    try:
        return outcome(client.execute_command(*words))
    except redis.RedisError as error:
        return outcome(error)


def pipeline(commands):
    if len(commands) == 1:
        return [single(commands[0])]
    with client.pipeline(transaction=False) as pipe:
        for words in commands:
            pipe.execute_command(*words)
        try:
            return [outcome(reply) for reply in pipe.execute(raise_on_error=False)]
        except redis.ConnectionError as error:
            if mode == "cluster" or not os.environ.get("HOMESTEAD_TEST_RESTARTS"):
                raise
            return [outcome(error)]


def transaction(key, spoil, think_millis, commands):
    with client.pipeline(transaction=True) as tx:
        try:
            tx.watch(key)
            if spoil:
                tx.incr(key)
        except redis.RedisError:
            if tuned:
                single(["EXISTS", key])
            return "unsent"
        time.sleep(think_millis / 1000)
        tx.multi()
        for words in commands:
            tx.execute_command(*words)
        try:
            return outcome(tx.execute())
        except redis.WatchError:
            return "conflict"
        except redis.RedisError as error:
            return outcome(error)


def answer(batch):
    key, commands = batch["Watch"], batch["Commands"]
    outcomes = [transaction(key, batch["Spoil"], batch["ThinkMillis"], commands)] if key else pipeline(commands)
    with printing:
        print(json.dumps({"ID": batch["ID"], "Outcomes": outcomes}), flush=True)


def fail(failure):
    threading.__excepthook__(failure)
    os._exit(1)


printing, threading.excepthook = threading.Lock(), fail
for line in sys.stdin:
    threading.Thread(target=answer, args=[json.loads(line)]).start()

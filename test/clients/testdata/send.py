"""Sends batches through redis-py; senders_test.go in the folder above describes them.

Usage: send.py standalone|cluster HOST PORT. Each line of input is a batch in JSON, and
is answered with its outcomes.
"""

import json
import os
import sys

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


def transaction(key, spoil, commands):
    with client.pipeline(transaction=True) as tx:
        try:
            tx.watch(key)
            if spoil:
                tx.incr(key)
        except redis.RedisError:
            if tuned:
                single(["EXISTS", key])
            return "unsent"
        tx.multi()
        for words in commands:
            tx.execute_command(*words)
        try:
            return outcome(tx.execute())
        except redis.WatchError:
            return "conflict"
        except redis.RedisError as error:
            return outcome(error)


for line in sys.stdin:
    batch = json.loads(line)
    key, commands = batch["Watch"], batch["Commands"]
    print(json.dumps([transaction(key, batch["Spoil"], commands)] if key else pipeline(commands)), flush=True)

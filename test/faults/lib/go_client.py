"""A small application on the project's Go client, for the go_client_*.py scripts. Needs Go. Run those from the project's root."""
from lib.dev import *

SOURCE = r'''package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/homestead-db/homestead/client"
)

func main() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var options client.Options
	in.Decode(&options)
	c, err := client.New(options)
	if err != nil {
		panic(err)
	}
	for s := c.Session(""); ; {
		var q struct {
			Op, Key, ID, Group string
			Commands    []client.Command
			Seconds     float64
		}
		if in.Decode(&q) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(q.Seconds*1e9))
		var replies []client.Reply
		start, values := time.Now(), []any{}
		switch q.Op {
		case "Read":
			replies, err = s.Read(ctx, q.Key, q.Commands...)
		case "Write":
			replies, err = s.Write(ctx, q.Key, q.Commands...)
		case "WriteOnce":
			replies, err = s.WriteOnce(ctx, q.Key, q.ID, q.Commands...)
		case "Consume":
			who := client.Consumer{Feed: q.Key, Group: q.Group}
			if err = c.CreateGroup(ctx, who); err != nil {
				break
			}
			err = c.Consume(ctx, who, func(_ context.Context, changes []client.Change) error {
				for _, change := range changes {
					values = append(values, change.Key)
				}
				return nil
			})
		}
		cancel()
		for _, r := range replies {
			values = append(values, r.Val())
		}
		answer := map[string]any{"values": values, "seconds": time.Since(start).Seconds(), "error": "", "unknown": "", "unavailable": errors.Is(err, client.ErrUnavailable)}
		if err != nil {
			answer["error"] = fmt.Sprint(err)
		}
		if u, ok := errors.AsType[*client.UnknownError](err); ok {
			answer["unknown"] = u.ID
		}
		out.Encode(answer)
	}
}
'''


class GoClient:
    """Its regions are the cluster's, nearest first as seen from us-west. It ends with the script."""

    def __init__(self, c, via="nodes", regions=None, **options):
        program = os.path.join(os.path.dirname(c.binary), "app")
        if not os.path.exists(program):
            open(program + ".go", "w").write(SOURCE)
            subprocess.run(["go", "build", "-o", program, program + ".go"], check=True)
        regions = regions or [{"Name": r, "Addrs": [n["addr"] for n in json.load(open(c.file))[via] if n["region"] == r]} for r in REGIONS]
        self.process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        print(json.dumps({"Regions": regions, **options}), file=self.process.stdin, flush=True)

    def __call__(self, op, key, *commands, seconds=5, id="", group="g"):
        print(json.dumps({"Op": op, "Key": key, "ID": id, "Group": group, "Commands": [[*map(str, c)] for c in commands], "Seconds": seconds}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

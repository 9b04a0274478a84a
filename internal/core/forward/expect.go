package forward

import "github.com/homestead-db/homestead/internal/sys/prefetch"

// Expect starts loading some requests and their first words. They were made up to a beat ago, perhaps on
// another core. Each pointer is followed for all before the next, so that their waits overlap.
func Expect(batch *prefetch.Batch, requests []*Request) {
	for _, r := range requests {
		prefetch.Value(batch, r)
	}
	batch.Load()
	for _, r := range requests {
		prefetch.Value(batch, r.Call)
	}
	batch.Load()
	for _, r := range requests {
		prefetch.Start(batch, r.Partition)
		prefetch.Start(batch, r.Program.Commands)
	}
	batch.Load()
	for _, r := range requests {
		for _, args := range r.Program.FirstCommands() {
			prefetch.Start(batch, args)
		}
	}
	batch.Load()
	for _, r := range requests {
		for _, args := range r.Program.FirstCommands() {
			if len(args) > 1 {
				prefetch.Start(batch, args[1])
				prefetch.Start(batch, args[len(args)-1])
			}
		}
	}
	batch.Load()
}

// Expect adds to a batch what Submit will need for a request.
func (f *Forwarder) Expect(batch *prefetch.Batch, r *Request) {
	if r.hashStream(); len(f.streams.buckets) > 0 {
		prefetch.Value(batch, f.streams.bucket(r))
	}
}

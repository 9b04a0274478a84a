package resident

/*
#include <malloc.h>

static void share_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"

// With cgo, Pebble's cache of blocks comes from the C library. glibc would give each thread an arena that keeps
// what is freed in it, and as goroutines go from thread to thread, a cache of 32 MiB came to take 100.
func init() { C.share_one_arena() }

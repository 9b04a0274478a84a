package marks

import "github.com/homestead-db/homestead/internal/sys/atomicfile"

// Check says why Open could make no table. It leaves nothing behind.
func Check() error { return atomicfile.Try(sharedMemory) }

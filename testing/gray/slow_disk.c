/* Preloaded into a replica whose data is in memory, to give that disk a flush time and a speed.
   The file that SLOW_DISK names holds both, and the lab changes it while the replica runs. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { NANOS = 1000000000 };

static const volatile struct {
    int64_t flush_nanos;
    int64_t bytes_per_second; /* 0 is unlimited. */
} *disk;

static _Atomic int64_t idle_at;

__attribute__((constructor)) static void map_settings(void) {
    disk = mmap(NULL, sizeof *disk, PROT_READ, MAP_SHARED, open(getenv("SLOW_DISK"), O_RDONLY), 0);
    if (disk == MAP_FAILED) abort();
}

/* Waits until the disk has moved these bytes after all earlier ones, and then for `nanos` more. */
static void occupy(size_t bytes, int64_t nanos) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    const int64_t now = (int64_t)time.tv_sec * NANOS + time.tv_nsec, speed = disk->bytes_per_second;
    int64_t end = now, before = idle_at;
    if (bytes && speed) {
        do end = (before > now ? before : now) + (int64_t)bytes * NANOS / speed;
        while (!atomic_compare_exchange_weak(&idle_at, &before, end));
    }
    end += nanos;
    time = (struct timespec){end / NANOS, end % NANOS};
    while (end > now && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL)) {}
}

int fsync(int file) {
    occupy(0, disk->flush_nanos);
    return (int)syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }

ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
    occupy(bytes, 0);
    return syscall(SYS_pread64, file, buffer, bytes, offset);
}

ssize_t pwrite64(int file, const void *buffer, size_t bytes, off64_t offset) {
    occupy(bytes, 0);
    return syscall(SYS_pwrite64, file, buffer, bytes, offset);
}

// Preloaded into one server, to give it a disk that hangs or has bad sectors. sickness.py builds and controls it.
//
// DISK_SHIM_FOLDER is the server's folder, and other files are left alone. DISK_SHIM_STATE names a file that holds a
// `struct State`, which may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

struct State {
  int64_t reads_hang, writes_hang, bad_sectors;
  // The generation tells a file from a later one that gets the same inode.
  struct {
    int64_t inode, generation, offset;
  } bad[];
};

static const struct State healthy;
static const volatile struct State* state = &healthy;
static const char* folder;

__attribute__((constructor)) static void start(void) {
  folder = getenv("DISK_SHIM_FOLDER");
  const int file = folder ? open(getenv("DISK_SHIM_STATE"), O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return;
  state = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static int is_on_the_disk(int file) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, folder, strlen(folder)) == 0;
}

static void hang_while(const volatile int64_t* flag, int file) {
  if (!*flag || !is_on_the_disk(file)) return;
  while (*flag) usleep(20000);
}

static int meets_a_bad_sector(int file, off_t from, size_t size) {
  struct stat status;
  long generation = 0;
  if (!state->bad_sectors || !is_on_the_disk(file) || fstat(file, &status)) return 0;
  if (ioctl(file, FS_IOC_GETVERSION, &generation)) return 0;
  for (int64_t i = 0; i < state->bad_sectors; ++i) {
    if (state->bad[i].inode != (int64_t)status.st_ino || state->bad[i].generation != (uint32_t)generation) continue;
    if (from <= state->bad[i].offset && state->bad[i].offset < from + (off_t)size) return 1;
  }
  return 0;
}

#define NEXT(name)               \
  static __typeof__(name)* next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

#define WRAP_READ(name)                                                       \
  ssize_t name(int file, void* to, size_t size, off_t at) {                   \
    NEXT(name);                                                               \
    hang_while(&state->reads_hang, file);                                     \
    if (!meets_a_bad_sector(file, at, size)) return next(file, to, size, at); \
    errno = EIO;                                                              \
    return -1;                                                                \
  }

#define WRAP_WRITE(name)                                            \
  ssize_t name(int file, const void* from, size_t size, off_t at) { \
    NEXT(name);                                                     \
    hang_while(&state->writes_hang, file);                          \
    return next(file, from, size, at);                              \
  }

#define WRAP_SYNC(name)                    \
  int name(int file) {                     \
    NEXT(name);                            \
    hang_while(&state->writes_hang, file); \
    return next(file);                     \
  }

WRAP_READ(pread)
WRAP_READ(pread64)
WRAP_WRITE(pwrite)
WRAP_WRITE(pwrite64)
WRAP_SYNC(fsync)
WRAP_SYNC(fdatasync)

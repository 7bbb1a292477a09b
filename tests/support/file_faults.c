// Preloaded into the program, to watch its syncs and to spoil one of its renames.
//
// SYNC_LOG names a file that gets the path of everything that is synced. The rename with the number FAILING_RENAME fails
// with EIO, and at the one with the number KILLING_RENAME the process is killed.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_set_to(const char* name, int number) { return getenv(name) && atoi(getenv(name)) == number; }

int rename(const char* from, const char* to) {
  static int count;
  ++count;
  if (is_set_to("KILLING_RENAME", count)) raise(SIGKILL);
  if (!is_set_to("FAILING_RENAME", count)) return renameat(AT_FDCWD, from, AT_FDCWD, to);
  errno = EIO;
  return -1;
}

int fsync(int descriptor) {
  if (getenv("SYNC_LOG")) {
    char link[64], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const int length = (int)readlink(link, path, sizeof path);
    const int log = open(getenv("SYNC_LOG"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
    if (length > 0) dprintf(log, "%.*s\n", length, path);
    close(log);
  }
  return (int)syscall(SYS_fsync, descriptor);
}

// Preloaded into the program, to watch its syncs, to spoil one of its renames, or to hang its writes or syncs.
//
// SYNC_LOG names a file that gets the path of everything that is synced. The rename with the number FAILING_RENAME
// fails with EIO, and at the one with the number KILLING_RENAME the process is killed. Writes to paths that contain
// HUNG_FOLDER hang, until the file that HUNG_UNTIL names exists. HUNG_STREAMS does the same for the large writes of
// streams. Syncs of data whose paths match the pattern HUNG_SYNCS hang while the file that HUNG_WHILE names exists.
// With UNSYNCABLE_FOLDERS, the sync of any folder fails with EINVAL.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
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

static const char* path_of(int descriptor, char path[PATH_MAX]) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link, path, PATH_MAX - 1);
  path[length > 0 ? length : 0] = 0;
  return path;
}

static void hang_if_asked(const char* setting, int descriptor) {
  char path[PATH_MAX];
  if (!getenv(setting) || !strstr(path_of(descriptor, path), getenv(setting))) return;
  while (!getenv("HUNG_UNTIL") || access(getenv("HUNG_UNTIL"), F_OK) != 0) sleep(1);
}

ssize_t write(int descriptor, const void* bytes, size_t count) {
  hang_if_asked("HUNG_FOLDER", descriptor);
  return syscall(SYS_write, descriptor, bytes, count);
}

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  hang_if_asked("HUNG_STREAMS", descriptor);
  return syscall(SYS_writev, descriptor, parts, count);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  hang_if_asked("HUNG_FOLDER", descriptor);
  return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t count, off64_t offset) {
  return pwrite(descriptor, bytes, count, offset);
}

int fdatasync(int descriptor) {
  char path[PATH_MAX];
  if (getenv("HUNG_SYNCS") && fnmatch(getenv("HUNG_SYNCS"), path_of(descriptor, path), 0) == 0) {
    while (access(getenv("HUNG_WHILE"), F_OK) == 0) usleep(20000);
  }
  return (int)syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
  if (getenv("SYNC_LOG")) {
    char path[PATH_MAX];
    const int log = open(getenv("SYNC_LOG"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
    dprintf(log, "%s\n", path_of(descriptor, path));
    close(log);
  }
  struct stat status;
  if (getenv("UNSYNCABLE_FOLDERS") && fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
    errno = EINVAL;
    return -1;
  }
  return (int)syscall(SYS_fsync, descriptor);
}

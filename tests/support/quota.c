// A preloaded library that plays a user's disk quota: writes under $QUOTA_FOLDER fail with EDQUOT once its files have as
// many bytes as the file $QUOTA_FILE says, and statvfs knows nothing of it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static __thread long used;

static int count(const char* path, const struct stat* status, int kind, struct FTW* place) {
  if (kind == FTW_F) used += status->st_size;
  return 0;
}

static int is_over_quota(int file, long end) {
  const char* folder = getenv("QUOTA_FOLDER");
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder)) != 0) return 0;
  long quota = 0;
  FILE* setting = fopen(getenv("QUOTA_FILE"), "r");
  const int is_set = fscanf(setting, "%ld", &quota) == 1;
  fclose(setting);
  struct stat status;
  if (!is_set || fstat(file, &status) != 0 || end <= status.st_size) return 0;
  used = 0;
  nftw(folder, count, 8, FTW_PHYS);
  errno = EDQUOT;
  return used + end - status.st_size > quota;
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  return is_over_quota(file, at + size) ? -1 : pwrite64(file, bytes, size, at);
}

int fallocate(int file, int mode, off_t at, off_t size) {
  return is_over_quota(file, at + size) ? -1 : fallocate64(file, mode, at, size);
}

// A library for LD_PRELOAD that shifts a process's wall clock by the number of seconds in the file CLOCK_SHIFT_FILE. That
// is one int64, which may change at any time. Monotonic clocks are untouched, as when NTP steps a clock.
// A second int64 is how long the machine has been suspended, which only CLOCK_BOOTTIME counts.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t no_shift[2];
static const volatile int64_t* shift = no_shift;

__attribute__((constructor)) static void map_shift(void) {
  const int file = open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY | O_CLOEXEC);
  shift = mmap(NULL, sizeof no_shift, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *shift;
  if (clock == CLOCK_BOOTTIME) now->tv_sec += shift[1];
  return result;
}

int gettimeofday(struct timeval* out, void* zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}

// The C++ library may give the kernel a deadline by the wall clock.
long syscall(long number, ...) {
  static long (*real)(long, ...);
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
  long argument[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; ++i) argument[i] = va_arg(list, long);
  va_end(list);
  struct timespec deadline;
  if (number == SYS_futex && (argument[1] & FUTEX_CLOCK_REALTIME) && argument[3]) {
    deadline = *(struct timespec*)argument[3];
    deadline.tv_sec = deadline.tv_sec > *shift ? deadline.tv_sec - *shift : 0;
    argument[3] = (long)&deadline;
  }
  return real(number, argument[0], argument[1], argument[2], argument[3], argument[4], argument[5]);
}

// A processor that gets the last bit of its results wrong. Preload it, and list in WRONG_ROUNDING the names of the
// threads that are to round toward zero.
#define _GNU_SOURCE
#include <fenv.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>

// Each of the program's threads names itself.
int pthread_setname_np(pthread_t thread, const char* name) {
  (void)thread;
  const char* const wrong = getenv("WRONG_ROUNDING");
  if (wrong && strstr(wrong, name)) fesetround(FE_TOWARDZERO);
  return prctl(PR_SET_NAME, name);
}

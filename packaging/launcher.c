// The packages' bin/driftwell. It starts the real program with the C library that the package brings, so that the
// system's own may be of any age. It is linked statically. See journal/decisions/running-on-older-systems.md.
#include <err.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char* path_in(const char* folder, const char* name) {
  char* path = NULL;
  if (asprintf(&path, "%s/%s", folder, name) < 0) errx(1, "out of memory");
  return path;
}

int main(int count, char** arguments) {
  char* const self = realpath("/proc/self/exe", NULL);
  if (self == NULL) err(1, "cannot read /proc/self/exe");
  const char* const root = dirname(dirname(strdupa(self)));

  // The loader has the program's name, because that is what `ps` and `top` show. base/own_program.h relies on --argv0.
  char* const start[] = {path_in(root, "lib/driftwell"), "--argv0", self, "--library-path", path_in(root, "lib"),
                         path_in(root, "lib/program")};
  const size_t words = sizeof start / sizeof *start;
  char** const command = calloc(words + count + 1, sizeof *command);
  if (command == NULL) errx(1, "out of memory");
  memcpy(command, start, sizeof start);
  for (int i = 1; i < count; ++i) command[words + i - 1] = arguments[i];
  execv(command[0], command);
  err(1, "cannot start %s", command[0]);
}

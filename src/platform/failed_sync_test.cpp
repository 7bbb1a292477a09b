// Linux reports a failed writeback to only one sync, so no such report may be lost.
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/posix_disk.h"
#include "platform/test_bed.h"

namespace {

thread_local int next_sync_error = 0;

}  // namespace

// It takes the place of the C library's in this program.
extern "C" int fdatasync(int file) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (next_sync_error == 0) return static_cast<int>(::syscall(SYS_fdatasync, file));
  errno = std::exchange(next_sync_error, 0);
  return -1;
}

namespace driftwell {
namespace {

TEST(PosixDisk, AFolderIsNotOpenedOnTheWordOfASyncThatFailed) {
  const TestBed scratch;
  const ByteView text = "never synced";
  PosixDisk(scratch.folder / "store").create("f")->append({&text, 1});

  next_sync_error = EIO;
  EXPECT_THROW(PosixDisk{scratch.folder / "store"}, DiskError);
  next_sync_error = EROFS;
  EXPECT_NO_THROW(PosixDisk{scratch.folder / "store"});
}

}  // namespace
}  // namespace driftwell

// Linked into builds with the thread sanitizer. Threads that wait for one std::shared_future all catch the same
// exception. Its references are counted inside libstdc++, where the sanitizer cannot see that. This tells it that each
// handler ends before the exception is freed, and nothing more.
#include <dlfcn.h>
#include <sanitizer/tsan_interface.h>

#include <cstring>
#include <exception>

namespace {

// An exception_ptr of libstdc++ is just this address.
void* address_of_current_exception() {
  const std::exception_ptr current = std::current_exception();
  void* address = nullptr;
  static_assert(sizeof current == sizeof address);
  std::memcpy(&address, &current, sizeof address);
  return address;
}

}  // namespace

extern "C" void __cxa_end_catch() {
  static const auto next = reinterpret_cast<void (*)()>(dlsym(RTLD_NEXT, "__cxa_end_catch"));
  if (void* exception = address_of_current_exception()) __tsan_release(exception);
  next();
}

extern "C" void __cxa_free_exception(void* exception) noexcept {
  static const auto next = reinterpret_cast<void (*)(void*)>(dlsym(RTLD_NEXT, "__cxa_free_exception"));
  __tsan_acquire(exception);
  next(exception);
}

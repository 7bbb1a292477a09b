// The three ways in which an operation fails, and the check for things that must never happen.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace driftwell {

struct Error : std::runtime_error {
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// The user asked for something senseless, or gave a bad file. The program exits with status 2.
struct InputError : Error {
  using Error::Error;
};

// Bytes from a disk or a peer are not what they should be.
struct DataError : Error {
  using Error::Error;
};

// The disk is full or failing.
struct DiskError : Error {
  using Error::Error;
};

// The data was not written, because it would have eaten into the disk's reserve. The disk itself works.
struct DiskFullError : DiskError {
  using DiskError::DiskError;
};

// Whether `failure`, which may be null, holds an error of this kind.
template <class Kind>
bool is_error(const std::exception_ptr& failure) {
  try {
    if (failure) std::rethrow_exception(failure);
  } catch (const std::exception& error) {
    return dynamic_cast<const Kind*>(&error) != nullptr;
  }
  return false;
}

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace driftwell

// Stays on in release builds. Never use it on anything that a file, a peer or a user controls.
#define DW_CHECK(condition) ((condition) ? void() : ::driftwell::check_failed(#condition, __FILE__, __LINE__))

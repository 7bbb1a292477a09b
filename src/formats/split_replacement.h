// A snapshot in several files cannot be replaced by one rename. So its old parts are first set aside under hidden
// names, the first part before the others, and the new first part gets its name last. While the first part is missing,
// the parts that were set aside are the snapshot. One whole snapshot can therefore be read after any failure or crash,
// and no other program finds a first part beside parts of another writing.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "formats/destination.h"

namespace driftwell {

// Where a reader finds that part of the snapshot whose first part is `first`.
std::filesystem::path part_to_read(const std::filesystem::path& first, const std::filesystem::path& part);

// Publishes the drafts, which are to become the first of `parts`. Any further parts belong to the old snapshot alone,
// and go with it. Throws DataError, and then the old snapshot stays.
void replace_parts(std::span<const std::filesystem::path> parts, std::span<const std::unique_ptr<Draft>> drafts,
                   bool durable);

}  // namespace driftwell

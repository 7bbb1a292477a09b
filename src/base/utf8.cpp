#include "base/utf8.h"

#include <boost/locale/encoding_utf.hpp>

namespace driftwell {

std::string as_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size(), boost::locale::conv::skip);
}

}  // namespace driftwell

#include "query/answers/lists.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <optional>
#include <utility>

#include "base/byte_order_mark.h"
#include "env/http.h"

namespace driftwell {
namespace {

using namespace std::string_view_literals;

// What a query takes of a table.
struct Columns {
  size_t count;
  bool (*is_title)(size_t column, std::string_view word);
  std::string_view advice;
};

constexpr Columns kIdColumn{1, [](size_t, std::string_view word) { return boost::icontains(word, "id"); },
                            "give one ID on each line, with no other columns, or all on one line"};
constexpr Columns kPointColumns{
    3, [](size_t column, std::string_view word) { return boost::iequals(word, "xyz"sv.substr(column, 1)); },
    "give x, y and z on each line, with no other columns"};

template <class Number>
std::optional<Number> parse_number(std::string_view word) {
  if (word.starts_with('+') || word.starts_with(' ')) word.remove_prefix(1);
  Number value{};
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
  if (error != std::errc() || end != word.data() + word.size()) return std::nullopt;
  return value;
}

// A spreadsheet saves the ID 1099511627777 as 1.09951E+12, which is a whole number too. So the digits must reach the
// units. R writes 100000 as 1e+05, and no usual format rounds a number of six digits to that.
bool has_all_digits(std::string_view word, double value) {
  const size_t mark = word.find_first_of("eE"), point = word.find('.');
  if (mark == std::string_view::npos) return true;
  if (point == std::string_view::npos) return value < 1e6;
  return parse_number<int>(word.substr(mark + 1)) <= static_cast<int>(mark - point - 1);
}

void refuse_other_formats(std::string_view list) {
  constexpr std::array<std::array<std::string_view, 2>, 6> kBeginnings{{{"\xFF\xFE", "in UTF-16"},
                                                                        {"\xFE\xFF", "in UTF-16"},
                                                                        {"\x93NUMPY", "an NPY file"},
                                                                        {"\x89HDF", "an HDF5 file"},
                                                                        {"PK\x03\x04", "an NPZ file or a workbook"},
                                                                        {"\x1F\x8B", "compressed with gzip"}}};
  constexpr std::string_view kAdvice = "save it as plain text in UTF-8, as numpy.savetxt does";
  for (const auto& [beginning, format] : kBeginnings) {
    if (list.starts_with(beginning)) throw HttpError(400, "the list is {}; {}", format, kAdvice);
  }
  if (list.find('\0') != std::string_view::npos) throw HttpError(400, "the list is binary or in UTF-16; {}", kAdvice);
}

// A spreadsheet's errors, such as #N/A and #DIV/0!, begin like a comment, but stand for a value.
std::string_view without_comment(std::string_view line) {
  const size_t mark = std::min(line.find('#'), line.size());
  const std::string_view word = line.substr(mark, line.find_first_of(" \t,;\"", mark) - mark);
  const bool is_in_capitals = std::ranges::none_of(word, [](char c) { return c >= 'a' && c <= 'z'; });
  if (word == "#N/A" || word == "#NV" ||
      (is_in_capitals && word.size() > 2 && (word.ends_with('!') || word.ends_with('?'))))
    throw HttpError(400, "'{:.40}' is a spreadsheet's error, and no number", word);
  return line.substr(0, mark);
}

std::string_view without_blanks(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t") + 1);
  return text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
}

std::string_view unquoted(std::string_view word) {
  const bool is_quoted = word.size() >= 2 && word.front() == word.back() && (word[0] == '"' || word[0] == '\'');
  return is_quoted ? word.substr(1, word.size() - 2) : word;
}

// Takes a list's lines in turn, and hands on their values.
class ListReader {
 public:
  using Visit = std::function<void(std::string_view)>;

  ListReader(const Columns& columns, Visit visit) : columns_(columns), visit_(std::move(visit)) {}

  void take_line(std::string_view line) {
    line = without_comment(line);
    if (rows_ == 0 && length_ == 0 && depth_ == 0 && take_title_with_spaces(line)) return;
    const std::string_view trimmed = without_blanks(line);
    // Where semicolons or tabs part the columns, 1,5 is one number with a decimal comma.
    const bool has_other_separator = trimmed.find_first_of(";\t") != std::string_view::npos;
    const auto is_digit = [&](size_t at) { return at < line.size() && line[at] >= '0' && line[at] <= '9'; };
    size_t begin = 0;
    for (size_t at = 0; at <= line.size(); ++at) {
      const char c = at < line.size() ? line[at] : ' ';
      const bool parts = c == ',' ? !(has_other_separator && depth_ == 0 && is_digit(at - 1) && is_digit(at + 1))
                                  : c == ' ' || c == '\t' || c == ';' || c == '[' || c == ']';
      if (!parts) continue;
      if (at > begin) take_word(unquoted(line.substr(begin, at - begin)));
      begin = at + 1;
      if (c == '[' || c == ']') take_bracket(c);
      if (c == ',' || c == ';') end_cell();
    }
    // Tabs also indent and align, so they count as empty cells only in a row that is short of values.
    ends_with_empty_cell_ |=
        depth_ == 0 && (line.starts_with('\t') || line.ends_with('\t') || (!trimmed.empty() && !has_value_));
    if (depth_ == 0) end_row();
  }

  void finish() const {
    if (depth_ > 0) throw HttpError(400, "the list lacks its last ], so it may have been cut short");
  }

 private:
  // A lone column's title is one cell, however many words it has. The rows below show whether the column is alone.
  bool take_title_with_spaces(std::string_view line) {
    const std::string_view cell = without_blanks(line.substr(0, line.find_last_not_of(" \t,;") + 1));
    const std::string_view title = unquoted(cell);
    if (columns_.count > 1 || !columns_.is_title(0, title)) return false;
    const bool is_one_cell = title.size() < cell.size() ? title.find(cell.front()) == std::string_view::npos
                                                        : title.find_first_of(",;\t{") == std::string_view::npos;
    if (!is_one_cell || (title.size() == cell.size() && parse_number<double>(title.substr(title.rfind(' ') + 1))))
      return false;
    rows_ = titles_ = first_length_ = 1;
    return true;
  }

  void end_cell() { follows_empty_cell_ |= !std::exchange(has_value_, false); }

  void take_word(std::string_view word) {
    if (word.empty()) {
      follows_empty_cell_ = ends_with_empty_cell_ = true;
      return;
    }
    if (follows_empty_cell_) throw HttpError(400, "'{:.40}' follows an empty cell; {}", word, columns_.advice);
    has_value_ = true;
    const bool may_be_title = rows_ == 0 && titles_ == length_ && length_ < columns_.count;
    if (may_be_title && columns_.is_title(length_, word)) {
      ++titles_;
    } else if (rows_ == 0 && !parse_number<double>(word)) {
      throw HttpError(400, "'{:.40}' is neither a number nor a known title; {}. Begin other text with #", word,
                      columns_.advice);
    } else {
      visit_(word);
    }
    ++length_;
  }

  void take_bracket(char bracket) {
    end_row();
    if (bracket == ']' && depth_ == 0) throw HttpError(400, "a ] has no [ before it");
    depth_ += bracket == '[' ? 1 : -1;
    has_value_ = bracket == ']';
  }

  void end_row() {
    const bool lacks_values = ends_with_empty_cell_ && length_ % columns_.count != 0;
    has_value_ = follows_empty_cell_ = ends_with_empty_cell_ = false;
    if (lacks_values) throw HttpError(400, "a cell is empty; {}", columns_.advice);
    if (length_ == 0) return;
    if (rows_++ == 0) first_length_ = length_;
    const bool is_plain = titles_ == 0 && (rows_ == 1 || (first_length_ == 1 && length_ == 1));
    const size_t odd_length = first_length_ != columns_.count ? first_length_ : length_;
    if (!is_plain && odd_length != columns_.count) {
      throw HttpError(400, "the list is a table with a line of {} number{}; {}", odd_length, odd_length == 1 ? "" : "s",
                      columns_.advice);
    }
    if (titles_ != 0 && titles_ != columns_.count) throw HttpError(400, "titles and numbers share a line");
    length_ = 0;
  }

  const Columns& columns_;
  const Visit visit_;
  int depth_ = 0;            // Of brackets.
  size_t rows_ = 0;          // That have ended. Empty ones do not count.
  size_t titles_ = 0;        // In the first row.
  size_t first_length_ = 0;  // Of that row.
  size_t length_ = 0;        // Of the row in hand.
  bool has_value_ = false;   // The cell in hand has one.
  bool follows_empty_cell_ = false;
  bool ends_with_empty_cell_ = false;
};

void for_listed_words(std::string_view list, const Columns& columns, const ListReader::Visit& visit) {
  refuse_other_formats(list);
  list = without_byte_order_mark(list);
  ListReader reader(columns, visit);
  for (size_t line = 1; !list.empty(); ++line) {
    const size_t end = std::ranges::find_if(list, [](char c) { return c == '\r' || c == '\n'; }) - list.begin();
    try {
      reader.take_line(list.substr(0, end));
    } catch (const HttpError& error) {
      if (error.status != 400) throw;
      throw HttpError(400, "line {}: {}", line, error.what());
    }
    list.remove_prefix(std::min(list.size(), end + (list.substr(end).starts_with("\r\n") ? 2 : 1)));
  }
  reader.finish();
}

auto appending_to(std::string& list) {
  return [&list](auto number) { fmt::format_to(std::back_inserter(list), "{}{}", list.empty() ? "" : " ", number); };
}

}  // namespace

double parse_finite(std::string_view name, std::string_view word) {
  const auto value = parse_number<double>(word);
  if (!value || !std::isfinite(*value)) throw HttpError(400, "{}: '{:.40}' is not a finite number", name, word);
  return std::clamp(*value, -kLargestNumber, kLargestNumber);
}

uint64_t parse_whole(std::string_view name, std::string_view word, uint64_t least, uint64_t most) {
  const auto value = parse_number<uint64_t>(word);
  if (value && *value >= least && *value <= most) return *value;
  throw HttpError(400, "{}: '{:.40}' is not a whole number from {} to {}", name, word, least, most);
}

uint64_t parse_id(std::string_view name, std::string_view word, uint64_t least) {
  constexpr double kFirstRounded = 0x1p53;  // The next ID becomes this double too.
  const auto value = word.find_first_of(".eE") == std::string_view::npos ? std::nullopt : parse_number<double>(word);
  if (!value || *value != std::floor(*value) || *value < static_cast<double>(least))
    return parse_whole(name, word, least, UINT64_MAX);
  if (*value >= kFirstRounded || !has_all_digits(word, *value)) {
    throw HttpError(400, "{}: '{:.40}' is in floating point and may have been rounded; write IDs as whole numbers",
                    name, word);
  }
  return static_cast<uint64_t>(*value);
}

void for_listed_ids(std::string_view list, const std::function<void(uint64_t)>& visit) {
  for_listed_words(list, kIdColumn, [&](std::string_view word) { visit(parse_id("ids", word)); });
}

void for_listed_coordinates(std::string_view list, const std::function<void(double)>& visit) {
  for_listed_words(list, kPointColumns, [&](std::string_view word) { visit(parse_finite("points", word)); });
}

std::string plain_list_of_ids(std::string_view list) {
  std::string plain;
  for_listed_ids(list, appending_to(plain));
  return plain;
}

std::string plain_list_of_points(std::string_view list) {
  std::string plain;
  for_listed_coordinates(list, appending_to(plain));
  return plain;
}

}  // namespace driftwell

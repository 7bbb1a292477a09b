// Reads the lists of IDs and of points that come as a request's body: a JSON array, or text as NumPy, pandas, R and
// spreadsheets save it. Whatever is wrong with one is a 400 that names the line.
//
// A row is a line, or what a pair of brackets holds. A list is a single row, a single column, or a table with just the
// columns that the query takes. Any other table is refused, since its columns would be mixed. `#` begins a comment, a
// value may be quoted, and the first row may name the columns.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace driftwell {

// These three throw a 400. `name` says where the word was given, for the message.
double parse_finite(std::string_view name, std::string_view word);
// An ID may be in floating point, if neither a double nor its digits can have rounded it.
uint64_t parse_id(std::string_view name, std::string_view word, uint64_t least = 0);
uint64_t parse_whole(std::string_view name, std::string_view word, uint64_t least, uint64_t most);

constexpr double kLargestNumber = 1e100;  // So that no square or cube of one overflows.

void for_listed_ids(std::string_view list, const std::function<void(uint64_t)>& visit);
// Gives x, y and z of each point in turn.
void for_listed_coordinates(std::string_view list, const std::function<void(double)>& visit);

// The same numbers on one line, with spaces between them.
std::string plain_list_of_ids(std::string_view list);
std::string plain_list_of_points(std::string_view list);

}  // namespace driftwell

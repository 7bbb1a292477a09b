#include <filesystem>

#include "query/answers/embedded.h"
#include "query/run_routes.h"

namespace driftwell {
namespace {

Route serve_file(const std::string& pattern, Role role, const std::string& file, ByteView contents) {
  static const StringMap kContentTypes{
      {".html", "text/html; charset=utf-8"}, {".css", "text/css"},      {".js", "text/javascript"},
      {".json", "application/json"},         {".svg", "image/svg+xml"}, {".png", "image/png"}};
  const auto known = kContentTypes.find(std::filesystem::path(file).extension());
  const std::string type = known == kContentTypes.end() ? "application/octet-stream" : known->second;
  return {
      "GET", pattern, role, [type, contents](const HttpRequest&) {
        return HttpResponse{.content_type = type, .body = Bytes(contents), .headers = {{"Cache-Control", "no-cache"}}};
      }};
}

}  // namespace

std::vector<Route> embedded_routes() {
  constexpr std::string_view kPageFolder = "web";
  std::vector<Route> routes;
  for (const auto& [file, contents] : embedded_files()) {
    if (file.ends_with("/openapi.json")) {
      static const Bytes kDescription = describe_run_routes(contents);
      routes.push_back(serve_file("/v1/openapi.json", Role::researcher, file, kDescription));
      continue;
    }
    routes.push_back(serve_file(file.substr(kPageFolder.size()), Role::anyone, file, contents));
    if (routes.back().pattern == "/index.html") routes.push_back(serve_file("/", Role::anyone, file, contents));
  }
  return routes;
}

}  // namespace driftwell

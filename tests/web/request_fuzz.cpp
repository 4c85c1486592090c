#include <sstream>

#include "site/small_site.hpp"
#include "web/rendering.hpp"

// Each line of the input is the value of one parameter, or empty to leave it out.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  static const site::SitePtr site = testing::with_history(testing::small_site());
  web::Request request{site};
  std::istringstream lines(std::string(as_text(ByteView(data, size))));
  for (const char* name : {"buses", "areas", "every", "angles", "time", "flows", "format", "measurements"}) {
    if (std::string value; std::getline(lines, value) && !value.empty()) request.query.emplace(name, value);
  }
  const grid::ModelPtr model = site->models.front().model;
  client::Estimate estimate;
  estimate.model = model->hash;
  estimate.buses = wire::pack_state({std::vector<estimation::BusState>(model->network.buses.size())}).buses;
  try {
    web::Rendering(request).render(estimate, model);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}

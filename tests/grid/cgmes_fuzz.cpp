#include <fuzzer/FuzzedDataProvider.h>

#include "grid/case_report.hpp"
#include "grid/cim_sample.hpp"
#include "grid/model.hpp"

using namespace meridian;

// Equipment of any kind, joined in any way and then damaged, is refused or gives a model that a site can
// save.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider in(data, size);
  testing::Cim cim = testing::two_substations(in.ConsumeBool() ? "TopologicalNode" : "ConnectivityNode");
  cim.changer("RatioTapChanger", "t.end1", {{"RatioTapChanger.stepVoltageIncrement", "2"}});
  const auto node = [&] {
    return std::string(in.PickValueInArray({"na", "nb", "n1", "n2", "sa", "s2", "low", "x", "y"}));
  };
  const auto flag = [&] { return in.ConsumeBool() ? "true" : "false"; };
  const auto number = [&] { return in.PickValueInArray({"1", "0", "-3", "1e300", "1e-300", "400"}); };
  for (int count = in.ConsumeIntegralInRange(0, 10); count > 0; --count) {
    const std::string id = fmt::format("e{}", count);
    const std::string type =
        in.PickValueInArray({"Breaker", "ACLineSegment", "PowerTransformer", "EquivalentShunt",
                             "EquivalentInjection", "VsConverter", "Other"});
    cim.connect(type, id, {node(), node()},
                {{"Switch.open", flag()},
                 {"Switch.retained", flag()},
                 {"Equipment.inService", flag()},
                 {type + ".r", number()},
                 {type + ".x", number()},
                 {type + ".b", number()},
                 {type + ".p", number()}});
    cim.set("Terminal",
            in.PickValueInArray({id, std::string("q1"), std::string("q3"), std::string("coupler")}) + ".1",
            {{"ACDCTerminal.connected", flag()}});
    for (const int end : {1, 2}) cim.winding(id, end, 400, std::stod(number()));
    if (in.ConsumeBool())
      cim.add(
          "SvVoltage", "v" + id,
          {{"SvVoltage.TopologicalNode", '#' + node()}, {"SvVoltage.v", number()}, {"SvVoltage.angle", "5"}});
  }
  while (in.remaining_bytes() > 0) {
    std::string& element = cim.eq[in.ConsumeIntegralInRange<std::size_t>(0, cim.eq.size() - 1)];
    element.replace(in.ConsumeIntegralInRange<std::size_t>(0, element.size()), 1,
                    in.ConsumeRandomLengthString(8));
  }
  grid::ImportedCase imported;
  try {
    imported = cim.read();
  } catch (const Error&) {
    return 0;
  }
  MERIDIAN_CHECK(!grid::describe_case(imported).empty());
  MERIDIAN_CHECK(
      grid::seal({.network = grid::parse_case(grid::format_case(imported.network), "written").network})
          ->hash == grid::seal({.network = imported.network})->hash);
  return 0;
}

#include "grid/case_report.hpp"
#include "grid/power_flow.hpp"
#include "grid/samples.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

Network followed_by(std::string_view code) {
  return parse_case(std::string(testing::four_bus_case) + std::string(code), "four.m").network;
}

TEST(Matpower, ReadsTapsShuntsParallelsAndOpenBranches) {
  const Network network = testing::four_buses();
  EXPECT_EQ(network.buses[2].load_pu, Complex(0.4, 0.1));
  EXPECT_EQ(network.buses[1].shunt_pu, Complex(0, 0.05));
  EXPECT_TRUE(network.buses[1].zero_injection);
  EXPECT_FALSE(network.buses[0].zero_injection);
  EXPECT_EQ(network.buses[1].substation, network.buses[2].substation);
  EXPECT_EQ(network.branches[0].tap, 1);
  EXPECT_EQ(network.branches[1].circuit, "2");
  EXPECT_EQ(network.branches[2].tap, 0.98);
  EXPECT_DOUBLE_EQ(network.branches[2].shift_rad, to_radians(3));
  EXPECT_FALSE(network.branches[4].in_service);
}

TEST(Matpower, RunsCodeThatChangesTheTables) {
  const Network network = followed_by(R"(
    define_constants;
    mpc.baseMVA = 50/5;
    scale = -2^2 + 6;  % 2
    mpc.branch(:, [BR_R, BR_X]) = mpc.branch(:, [BR_R BR_X]) ./ scale;
    mpc.bus(end, PD:QD) = [3 - 1 ...
                           -1];
    if 0
      k = find(mpc.bus(end, :)' > 0); mpc.bus(:, PD) = 0;
    else
      mpc.bus(3, QD) = sqrt(9);
    end
    %{
    mpc.bus(:, PD) = 0;
    %}
    mpc.branch = [mpc.branch; 40 30 0 0.5 0 0 0 0 0 0 1];
  )");
  EXPECT_EQ(network.branches[0].impedance_pu, Complex(0.005, 0.05));
  EXPECT_EQ(network.buses[3].load_pu, Complex(0.2, -0.1));
  EXPECT_EQ(network.buses[2].load_pu, Complex(4, 0.3));
  EXPECT_EQ(network.branches.at(5).circuit, "2");
}

TEST(Matpower, RefusesByLineWhatItCannotEvaluate) {
  for (const char* code :
       {"mpc = scale_load(2, mpc);", "for k = 1:3\n mpc.bus(k, 3) = 0;\nend", "mpc.bus(9, 3) = 1;",
        "mpc.bus(mpc.bus(:, 3) > 0, 3) = 1;", "mpc.branch(2, :) = [];", "mpc.bus = mpc.bus';",
        "mpc.bus = mpc.bus * mpc.bus;", "a = 1:1e12;", "x = [1 2; 3];"}) {
    EXPECT_REFUSED(followed_by(code), "four.m:17: ") << code;
  }
  EXPECT_REFUSED(followed_by("x = " + std::string(1000, '(')), "four.m:17: this expression is nested");
}

TEST(Matpower, NamesTheRowAtFault) {
  EXPECT_REFUSED(followed_by("mpc.branch(4, 2) = 41;"), "four.m:14: bus 41 isn't in the table");
  EXPECT_REFUSED(followed_by("mpc.bus(2, 1) = 10;"), "four.m:5: bus 10 is listed twice");
  EXPECT_REFUSED(followed_by("mpc.branch(1, 4) = NaN;"), "four.m:11: column 4");
  EXPECT_REFUSED(parse_case(testing::four_bus_case.substr(0, 300), "cut.m"), "cut.m:");
}

TEST(Matpower, AWrittenCaseCanBeEdited) {
  Network network = testing::four_buses();
  network.branches[1].circuit = "B'";
  const Network edited =
      parse_case(format_case(network) + "mpc.branch = mpc.branch([4 1 2 3], :);", "x").network;
  EXPECT_EQ(edited.branches[2].circuit, "B'");
}

TEST(PublicCases, EachLoadsSolvesFromAFlatStartAndReadsBackExactly) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  int cases = 0;
  for (const char* folder : {"grids", "psse"}) {
    for (const auto& file : std::filesystem::directory_iterator(testing::outside_data() / folder)) {
      if (file.path().extension() == ".csv") continue;
      ++cases;
      Network network = read_case(file.path());
      EXPECT_TRUE(encode(parse_case(format_case(network), "written").network) == encode(network)) << file;
      for (Bus& bus : network.buses) bus.voltage_pu = 1;
      EXPECT_TRUE(PowerFlow().solve(network).converged) << file;
    }
  }
  EXPECT_GT(cases, 0);
}

TEST(PublicCases, OhmsAndKilowattsAreConvertedAsTheCaseSays) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const Network network = read_case(testing::outside_data() / "grids/case33bw.m");
  EXPECT_NEAR(network.branches[0].impedance_pu.real(), 0.0922 / (12.66 * 12.66 / 10), 1e-12);
  EXPECT_NEAR(network.buses[1].load_pu.real(), 0.01, 1e-12);
}

}  // namespace
}  // namespace meridian::grid

#include "base/disk.hpp"
#include "grid/base_values.hpp"
#include "grid/injection_ranges.hpp"
#include "grid/model_codec.hpp"
#include "grid/model_tables.hpp"
#include "grid/samples.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

const std::string stations = "station,signed,name,paths,concentrators\n9,MAC,=North,1,a; b\n4,Yes\n";
const std::string channel_header =
    "station,channel,kind,bus,to_bus,circuit,branch,correction_ratio,correction_angle\n";

ModelPtr model_with(const std::string& channels, const std::string& breakers = "") {
  return seal(parse_model(testing::four_buses(), {stations, channel_header + channels, breakers}));
}

ModelPtr full_model() {
  return model_with("9,V,v,10\n4,A,I,20,10,2\n9,B,I,10,,,2,1.01,-30\n4,C,I,30,40\n",
                    "station,bit,bus,to_bus,closed_when\n4,CB1,40,30,0\n");
}

TEST(ModelTables, NameBranchesByEitherForm) {
  const ModelPtr model = full_model();
  const Station& north = model->stations.at(model->find_station(9));
  EXPECT_EQ(north.signing, Signing::mac);
  EXPECT_EQ(north.concentrators, (std::vector<std::string>{"a", "b"}));
  EXPECT_EQ(std::pair(north.first_channel, north.channel_count), std::pair(2, 2));
  EXPECT_EQ(std::pair(model->channels[0].branch, model->channels[0].end), std::pair(1, End::from));
  EXPECT_EQ(std::pair(model->channels[3].branch, model->channels[3].end), std::pair(1, End::to));
  EXPECT_NEAR(to_degrees(std::arg(model->channels[3].correction)), -30, 1e-9);
  EXPECT_EQ(std::tuple(model->breakers[0].branch, model->breakers[0].end, model->breakers[0].closed_when),
            std::tuple(3, End::to, false));
  EXPECT_EQ(model->find_station(5), -1);
}

std::string edited_case(std::string_view old_text, std::string_view new_text) {
  std::string text(testing::four_bus_case);
  for (std::size_t at = 0; (at = text.find(old_text, at)) != std::string::npos; at += new_text.size())
    text.replace(at, old_text.size(), new_text);
  return text;
}

TEST(ModelTables, ABranchFromABusToItselfIsAShuntAndKeepsItsRow) {
  const Network network =
      parse_case(edited_case("mpc.branch = [", "mpc.branch = [ 40 40 0.01 0.1 0.18 0 0 0 0 0 1;"), "loop.m")
          .network;
  EXPECT_NEAR(std::abs(network.buses[3].shunt_pu - Complex(0, 0.18)), 0, 1e-12);
  EXPECT_EQ(parse_model(network, {stations, channel_header + "9,B,I,10,,,2"}).channels.at(0).branch, 0);
  EXPECT_REFUSED(parse_model(network, {stations, channel_header + "9,B,I,40,,,1"}),
                 "channels.csv:2: branch 1 joins a bus to itself");
}

TEST(ModelTables, LinesWithARatioOfOneAreStillLines) {
  Network network = parse_case(edited_case("0    0 1;", "1    0 1;"), "ones.m").network;
  EXPECT_EQ(format_case(network), format_case(testing::four_buses()));
  network.branches[0].transformer = true;
  EXPECT_TRUE(parse_case(format_case(network), "written.m").network.branches[0].transformer);
}

TEST(ModelTables, ColumnsThatMeanNothingAreNamed) {
  ::testing::internal::CaptureStderr();
  parse_model(testing::four_buses(), {"Station,Frame Rate,Paths\n4,20,1\n", channel_header});
  EXPECT_NE(::testing::internal::GetCapturedStderr().find("ignored: \"Frame Rate\"\n"), std::string::npos);
}

TEST(ModelTables, ReadBackToTheSameHash) {
  const ModelPtr model = full_model();
  EXPECT_EQ(seal(parse_model(model->network, format_tables(*model)))->hash, model->hash);
}

TEST(ModelTables, NameTheRowAtFault) {
  EXPECT_REFUSED(model_with("5,V,V,10"), "channels.csv:2: station 5 isn't in");
  EXPECT_REFUSED(model_with("4,V,V,11"), "channels.csv:2: the case has no bus 11");
  EXPECT_REFUSED(model_with("4,V,V,10\n4,V,V,20"),
                 "channels.csv:3: this station already has \"V\", on line 2");
  EXPECT_REFUSED(model_with("4,A,I,10,20"),
                 "channels.csv:2: circuit should name a branch from bus 10 to bus 20: one of 1, 2");
  EXPECT_REFUSED(model_with("4,A,I,10,30"), "channels.csv:2: no branch joins");
  EXPECT_REFUSED(model_with("4,A,I,10,,,3"), "channels.csv:2: branch 3 is circuit 1 from bus 20 to bus 30");
  EXPECT_REFUSED(model_with("4,A,I,10,20,1,2"), "channels.csv:2: branch 2 is circuit 2");
  EXPECT_REFUSED(model_with("4,A,P,10"), "channels.csv:2: kind is \"P\"");
}

ModelPtr model_with_limits(const std::string& rows) {
  TableTexts texts = format_tables(*full_model());
  texts.limits = "bus,p_min,p_max,q_min,q_max\n" + rows;
  return seal(parse_model(testing::four_buses(), texts));
}

TEST(Limits, OverrideOnlyTheSidesThatAreGiven) {
  const std::vector<InjectionRange> usual = injection_ranges(*full_model());
  const ModelPtr model = model_with_limits("30,-250,,None,\n");
  const InjectionRange range = injection_ranges(*model)[2];
  EXPECT_EQ(range.least_pu, Complex(-2.5, -std::numeric_limits<double>::infinity()));
  EXPECT_EQ(range.most_pu, usual[2].most_pu);
  EXPECT_EQ(usual[2].least_pu.real(), -2 * model->network.buses[2].load_pu.real());
}

TEST(Limits, AreInTheHashAndSurviveTablesAndBytes) {
  const ModelPtr model = model_with_limits("30,-250.1,,none,\n10,,0.3\n");
  EXPECT_NE(model->hash, full_model()->hash);
  EXPECT_EQ(seal(parse_model(model->network, format_tables(*model)))->hash, model->hash);
  EXPECT_EQ(decode_model(encode_model(*model))->hash, model->hash);
}

TEST(Limits, LeaveAModelWithoutThemInTheFirstFormat) {
  const ModelPtr model = model_with_limits("");
  Bytes first;
  Writer{first}(std::uint32_t{0x4C444F4D}, std::uint16_t{1}, model->network, model->stations, model->channels,
                model->breakers);
  EXPECT_EQ(encode_model(*model), first);
}

TEST(Limits, ConfirmAZeroInjectionOrEndIt) {
  const ModelPtr confirmed = model_with_limits("20,0,0,-0,0.0");
  EXPECT_TRUE(confirmed->network.buses[1].zero_injection_confirmed && confirmed->limits.empty());
  const ModelPtr loaded = model_with_limits("20,-40,0,-10,10");
  EXPECT_FALSE(loaded->network.buses[1].zero_injection);
  EXPECT_EQ(injection_ranges(*loaded)[1].least_pu, Complex(-0.4, -0.1));
}

TEST(Limits, NameTheRowAtFault) {
  EXPECT_REFUSED(model_with_limits("30,5,4"), "limits.csv:2: bus 30 has a minimum above its maximum");
  EXPECT_REFUSED(model_with_limits("30,1\n30,2"), "limits.csv:3: bus 30 is already on line 2");
  EXPECT_REFUSED(model_with_limits("30,lots"), "limits.csv:2: p_min is \"lots\"");
}

TEST(ModelCodec, DamagedBytesAreRefusedOrGiveAnotherHash) {
  const ModelPtr model = full_model();
  const Bytes bytes = encode_model(*model);
  EXPECT_EQ(decode_model(bytes)->hash, model->hash);
  int refusals = 0;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_THROW(decode_model(ByteView(bytes).first(at)), Malformed);
    Bytes damaged = bytes;
    damaged[at] = bytes[at] == 0 ? 0x7F : 0;
    try {
      EXPECT_NE(decode_model(damaged)->hash, model->hash) << at;
    } catch (const Malformed&) {
      ++refusals;
    }
  }
  EXPECT_GT(refusals, 100);
}

TEST(Places, ArePickedUpBesideTheCase) {
  const testing::ScratchFolder folder;
  write_file(folder.path() / "four.m", testing::four_bus_case);
  write_file(folder.path() / "four_places.csv",
             "bus,substation,latitude,longitude\n40,Mill,47.5,-120\n10,MILL,47.5,-120\n");
  const Network network = read_case(folder.path() / "four.m");
  EXPECT_EQ(network.buses[3].substation, 0);
  EXPECT_EQ(network.buses[2].substation, 1);
  EXPECT_EQ(network.buses[0].longitude_deg, -120);
}

TEST(BaseValues, ArePhaseToNeutral) {
  const BaseValues base = base_values_of(testing::four_buses(), 0);
  EXPECT_NEAR(base.volts, 132'790.6, 0.1);
  EXPECT_NEAR(base.amperes, 251.02, 0.01);
}

}  // namespace
}  // namespace meridian::grid

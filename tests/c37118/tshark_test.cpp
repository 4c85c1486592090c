// Wireshark's dissector as an independent reader, of real devices' frames and of ours.

#include <cstdio>
#include <sstream>

#include "base/codec.hpp"
#include "base/disk.hpp"
#include "c37118/samples.hpp"
#include "c37118/splitter.hpp"
#include "support/files.hpp"

namespace meridian::c37118 {
namespace {

using namespace meridian::testing;

std::string output_of(const std::string& command) {
  std::string output;
  FILE* pipe = popen((command + " 2>/dev/null").c_str(), "r");
  std::array<char, 65536> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), pipe))
    output.append(buffer.data(), size);
  EXPECT_EQ(pclose(pipe), 0) << command;
  return output;
}

std::string dissection_of(const std::filesystem::path& capture) {
  return output_of(fmt::format("tshark -r '{}' -Y synphasor -O synphasor", capture.string()));
}

// Every second, fraction, magnitude, angle, frequency and digital word of the data frames, in order.
std::vector<double> numbers_shown(const std::string& dissection) {
  std::vector<double> numbers;
  std::istringstream lines(dissection);
  bool in_data = false;
  for (std::string line; std::getline(lines, line);) {
    const auto take_after = [&](std::string_view label) {
      const std::size_t at = line.rfind(label);
      if (at != std::string::npos) numbers.push_back(std::strtod(&line[at + label.size()], nullptr));
    };
    if (line.find("Frame Type: ") != std::string::npos)
      in_data = line.find("Data Frame") != std::string::npos;
    if (!in_data) continue;
    for (const char* label : {"Fraction of second (raw): ", "ctual frequency value: ", "(actual frequency: ",
                              "Rate of change of frequency: "}) {
      take_after(label);
    }
    if (line.find("Phasor #") != std::string::npos) {
      take_after(" alt ");
      take_after("+j");
    }
    if (line.find("Analog value #") != std::string::npos) take_after("\", ");
    if (line.find("Digital status word #") != std::string::npos) take_after(": ");
  }
  return numbers;
}

// Returns how many data frames the stream has.
std::size_t expect_same_numbers(ByteView stream, const std::string& dissection) {
  std::vector<double> ours;
  std::optional<Configuration> configuration;
  std::size_t data_frames = 0;
  Splitter splitter;
  splitter.feed(stream, [&](const Header& header, ByteView frame) {
    if (is_configuration(header.type)) configuration = decode_configuration(frame);
    if (header.type != FrameType::data) return;
    ++data_frames;
    ours.push_back(header.stamp.fraction);
    for (const PmuData& pmu : decode_data(configuration.value(), frame).pmus) {
      for (const Complex phasor : pmu.phasors) ours.insert(ours.end(), {phasor.real(), phasor.imag()});
      ours.insert(ours.end(), {pmu.frequency_hz, pmu.rocof_hz_s});
      ours.insert(ours.end(), pmu.analogs.begin(), pmu.analogs.end());
      ours.insert(ours.end(), pmu.digitals.begin(), pmu.digitals.end());
    }
  });
  EXPECT_EQ(splitter.skipped_bytes(), 0U);
  const std::vector<double> theirs = numbers_shown(dissection);
  EXPECT_EQ(ours.size(), theirs.size());
  for (std::size_t i = 0; i < std::min(ours.size(), theirs.size()) && !::testing::Test::HasFailure(); ++i) {
    // It prints three decimals, and works in single precision in places.
    EXPECT_NEAR(ours[i], theirs[i], 0.00051 + 2e-7 * std::abs(theirs[i])) << "number " << i;
  }
  return data_frames;
}

Bytes payload_of(const std::filesystem::path& capture) {
  const std::string digits =
      output_of(fmt::format("tshark -r '{}' -Y '(tcp.srcport == 4712 && !tcp.analysis.retransmission) || "
                            "udp.srcport == 4713' -T fields "
                            "-e tcp.payload -e udp.payload | tr -d '\\t\\n'",
                            capture.string()));
  Bytes bytes;
  for (std::size_t i = 0; i < digits.size(); i += 2)
    bytes.push_back(std::stoi(digits.substr(i, 2), nullptr, 16));
  return bytes;
}

TEST(Tshark, ShowsWhatWeReadFromRealDevices) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  const std::filesystem::path captures = outside_data() / "captures";
  for (const auto& [name, frames] :
       {std::pair{"1PMU_TCP", 252U}, {"1PMU_UDP", 356U}, {"4in1PMU_TCP", 1342U}}) {
    const std::filesystem::path capture = captures / fmt::format("C37.118_{}.pcap", name);
    const std::string dissection = dissection_of(capture);
    EXPECT_EQ(expect_same_numbers(payload_of(capture), dissection), frames) << name;
    if (frames == 1342) {
      EXPECT_EQ(expect_same_numbers(as_bytes(read_file(captures / "phasortoolbox_stream.bin")), dissection),
                frames);
    }
  }
}

TEST(Tshark, FindsNoFaultInWhatWeSend) {
  std::vector<Bytes> frames{encode_command(7, Command::send_cfg2), encode_command(7, Command::start),
                            encode_frame({FrameType::header, 7}, as_bytes("Meridian"))};
  for (const FrameType type : {FrameType::cfg2, FrameType::cfg3}) {
    for (int bits = 0; bits < 8; ++bits) {
      Configuration stream = sample_stream(7, {(bits & 1) != 0, (bits & 2) != 0, true, (bits & 4) != 0});
      stream.type = type;
      stream.pmus.push_back(sample_pmu(8));
      frames.push_back(encode_configuration(stream, stamp_of(noon, stream.time_base)));
      frames.push_back(sample_frame(stream, noon + bits * 16'667us));
    }
  }
  const ScratchFolder scratch;
  std::string dump;
  Bytes stream;
  for (const Bytes& frame : frames) {
    dump += "000000";
    for (const std::uint8_t byte : frame) dump += fmt::format(" {:02x}", byte);
    dump += "\n";
    Writer(stream).raw(frame);
  }
  write_file(scratch.path() / "dump", dump);
  output_of(fmt::format("cd '{}' && text2pcap -q -T 4712,50000 dump ours.pcap", scratch.path().string()));
  const std::string dissection = dissection_of(scratch.path() / "ours.pcap");
  EXPECT_EQ(expect_same_numbers(stream, dissection), 16U);
  EXPECT_EQ(dissection.find("Expert Info"), std::string::npos);
  EXPECT_EQ(dissection.find("Malformed"), std::string::npos);
  std::size_t good = 0;
  for (std::size_t at = 0; (at = dissection.find("Checksum Status: Good", at + 1)) != std::string::npos;)
    ++good;
  EXPECT_EQ(good, frames.size());
}

}  // namespace
}  // namespace meridian::c37118

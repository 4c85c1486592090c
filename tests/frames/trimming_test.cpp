#include "frames/trimming.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "frames/decoder.hpp"
#include "frames/sample_site.hpp"

namespace meridian::frames {
namespace {

// A device with phasors P0, P1 and so on, of which the model uses one alone and three as phases.
struct WideDevice {
  WideDevice(int phasors, c37118::Format format, std::array<int, 4> used)
      : model(testing::sample_model({grid::Signing::none})), stream(testing::sample_stream(1, format)) {
    stream.pmus[0].phasors.clear();
    for (int i = 0; i < phasors; ++i) stream.pmus[0].phasors.push_back({fmt::format("P{}", i), false, 10});
    configuration = testing::configuration_of(stream);
    model.channels[0].name = fmt::format("P{}", used[0]);
    model.channels[1].name = fmt::format("P{} + P{} + P{}", used[1], used[2], used[3]);
    decoder.emplace(configuration, *site::make_in_memory(model).model_at(0), SlotRate{});
  }

  [[nodiscard]] Trimmer trimmer() const {
    PhasorSet used = no_phasors_of(stream.pmus[0].phasors.size());
    decoder->add_phasors_used(used);
    Trimmer made(*configuration);
    made.keep(used);
    return made;
  }

  wire::FrameRecord record(c37118::PmuData data = testing::sample_data()) {
    data.phasors.resize(stream.pmus[0].phasors.size());
    frame = testing::sample_frame(stream, testing::noon, data);
    return {1, SlotRate{}.nearest(testing::noon), configuration->tag, 0, frame};
  }

  // All that an estimate takes from it, as bits.
  [[nodiscard]] Bytes reading_of(const wire::FrameRecord& fed) const {
    std::array<Complex, 2> values;
    std::array<estimation::BreakerReading, 1> breakers{};
    const Decoded decoded = decoder->decode_fed(fed, values, breakers);
    Bytes bits;
    Writer{bits}(decoded.unusable.has_value(), decoded.unusable.value_or(estimation::Reason{}),
                 decoded.status, decoded.frequency_hz, decoded.rocof_hz_s, breakers[0], values[0].real(),
                 values[0].imag(), values[1].real(), values[1].imag(), whole_checksum(fed, frame.size()));
    return bits;
  }

  grid::Model model;
  c37118::Configuration stream;
  ConfigurationPtr configuration;
  std::optional<Decoder> decoder;
  Bytes frame;
};

TEST(Trimming, ChangesNoBitOfWhatAFrameReadsAs) {
  std::mt19937_64 random(1);
  int trimmed_count = 0;
  for (int round = 0; round < 64; ++round) {
    std::vector<int> order(4 + random() % 90);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    WideDevice device(static_cast<int>(order.size()),
                      {(round & 1) != 0, (round & 2) != 0, (round & 4) != 0, (round & 8) != 0},
                      {order[0], order[1], order[2], order[3]});
    Trimmer trimmer = device.trimmer();
    for (int sample = 0; sample < 40; ++sample) {
      c37118::PmuData data = testing::sample_data(random() % 8 == 0 ? random() : 0);
      data.phasors.assign(order.size(), 0);
      // Mostly zeros at a senseless frequency may be an idle input, or may only look so once trimmed.
      const bool is_faint = random() % 3 == 0;
      if (is_faint) data.frequency_hz = 40;
      for (Complex& value : data.phasors) {
        if (is_faint && random() % order.size() != 0) continue;
        value = random() % 20 == 0 ? Complex(meridian::no_value)
                                   : std::polar<double>(random() % 200'000, random() % 7);
      }
      data.digitals[0] = random();
      if (sample % 10 == 9) {
        PhasorSet another = no_phasors_of(order.size());
        add_phasor(another, random() % order.size());
        trimmer.keep(another);
      }
      Bytes buffer;
      const wire::FrameRecord whole = device.record(data), fed = trimmer.trim(whole, buffer);
      ASSERT_EQ(device.reading_of(fed), device.reading_of(whole));
      if (!is_trimmed(fed, whole.frame.size())) continue;
      ++trimmed_count;
      EXPECT_TRUE(device.decoder->has_enough(fed));
      EXPECT_LT(fed.frame.size() + fed.proof.size(), whole.frame.size());
    }
  }
  EXPECT_GT(trimmed_count, 1500);
}

TEST(Trimming, LeavesOneBitOfAPhasorThatIsNotUsed) {
  const auto bytes_with = [](int phasors) {
    WideDevice device(phasors, {}, {0, 1, 2, 3});
    Bytes buffer;
    const wire::FrameRecord fed = device.trimmer().trim(device.record(), buffer);
    return fed.frame.size() + fed.proof.size();
  };
  EXPECT_EQ(bytes_with(4), 64U);  // Untouched.
  EXPECT_EQ(bytes_with(8), 64U + 2 + 1);
  EXPECT_EQ(bytes_with(800), 64U + 2 + 100);
}

TEST(Trimming, LeavesAFrameWithAProofWhole) {
  WideDevice device(20, {}, {0, 1, 2, 3});
  const Bytes proof(34, 1);
  wire::FrameRecord record = device.record();
  record.proof = proof;
  Bytes buffer;
  const wire::FrameRecord fed = device.trimmer().trim(record, buffer);
  EXPECT_EQ(fed.frame.data(), record.frame.data());
  EXPECT_EQ(fed.proof.data(), proof.data());
}

TEST(Trimming, ShowsWhenAFrameWasTrimmedForAnotherModel) {
  WideDevice before(20, {}, {0, 1, 2, 3});
  Bytes buffer;
  const wire::FrameRecord fed = before.trimmer().trim(before.record(), buffer);
  EXPECT_TRUE(WideDevice(20, {}, {3, 2, 1, 0}).decoder->has_enough(fed));
  EXPECT_FALSE(WideDevice(20, {}, {9, 1, 2, 3}).decoder->has_enough(fed));
  EXPECT_FALSE(WideDevice(20, {}, {0, 1, 2, 19}).decoder->has_enough(fed));
}

TEST(Trimming, RefusesANoteOrASetThatDoesNotFit) {
  WideDevice device(20, {}, {0, 1, 2, 3});
  Trimmer trimmer = device.trimmer();
  Bytes buffer;
  wire::FrameRecord fed = trimmer.trim(device.record(), buffer);
  std::array<Complex, 2> values;
  // Only the feed may carry one, so nothing that reads the archive takes it for a frame.
  EXPECT_EQ(device.decoder->decode(fed, values).unusable, estimation::Reason::undecodable_frame);
  for (const Bytes& note : {Bytes{0}, Bytes{0, 0}, Bytes{0, 0, 0x0F, 0}, Bytes{0, 0, 0x1F, 0, 0},
                            Bytes{0, 0, 0x07, 0, 0x10}, Bytes(255, 0xFF)}) {
    fed.proof = note;
    EXPECT_EQ(device.decoder->decode_fed(fed, values).unusable, estimation::Reason::undecodable_frame);
  }
  for (const Bytes& set : {Bytes{}, Bytes{1, 0}, Bytes{1, 0, 0x10}})
    EXPECT_THROW(trimmer.keep(set), Malformed);
}

}  // namespace
}  // namespace meridian::frames

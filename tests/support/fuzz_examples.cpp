// Stands in for libFuzzer, which needs Clang, so that the sanitizers also see the parsers as GCC builds them.
// It runs a fuzz target on each example of a NAME_fuzz.txt: whole, cut at each byte, and with each byte
// spoilt.

#include <cstdint>
#include <fstream>
#include <iostream>
#include <string>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace {

using Input = std::vector<std::uint8_t>;

// As `printf %b` reads it in tools/fuzz.
Input unescaped(const std::string& line) {
  constexpr std::string_view letters = "nrtf0\\";
  constexpr std::string_view meanings{"\n\r\t\f\0\\", letters.size()};
  Input input;
  for (std::size_t at = 0; at < line.size(); ++at) {
    if (line[at] != '\\') {
      input.push_back(line[at]);
    } else if (line.at(++at) == 'x') {
      input.push_back(std::stoi(line.substr(at + 1, 2), nullptr, 16));
      at += 2;
    } else {
      input.push_back(meanings.at(letters.find(line[at])));
    }
  }
  return input;
}

void run(const Input& input) { LLVMFuzzerTestOneInput(input.data(), input.size()); }

}  // namespace

int main(int count, char** arguments) {
  if (count != 2) return 2;
  std::ifstream examples(arguments[1]);
  std::size_t bytes = 0;
  for (std::string line; std::getline(examples, line);) {
    const Input example = unescaped(line);
    for (std::ptrdiff_t at = 0; at < std::ssize(example); ++at, ++bytes) {
      run({example.begin(), example.begin() + at + 1});
      for (const char slip : {'x', '0', ',', '\xFF'}) {
        Input spoilt = example;
        spoilt[at] = slip;
        run(spoilt);
      }
    }
  }
  std::cout << "Spoilt " << bytes << " bytes of examples.\n";
  return bytes > 0 ? 0 : 1;
}

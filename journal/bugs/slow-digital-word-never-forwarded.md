# `forward` never delivered a digital word that came once a second

**Who found it.** A model testing the connectors.

**How it showed.** An STTP subscriber got none of an STTP device's 12 values, and new metadata every second. A C37.118 client got two configurations a second.

**Cause.** A frame without the word has another configuration, and both streams described whichever was the latest.

**Fix.** A stream goes on describing a word that it has seen. STTP sends only its real values. C37.118 has no way to leave one out, so it repeats the last, with "data modified", and drops the word after 10 s.

**Cost.** A word that is deleted at its publisher stays in the STTP metadata until `forward` restarts.

**Test.** `test_a_digital_word_that_comes_once_a_second_is_passed_on_under_one_description`.

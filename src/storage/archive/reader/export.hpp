#pragma once

// The forms in which archived frames leave. docs/reference/archive.md describes each.

#include <filesystem>

#include "archive/reader/scan.hpp"

namespace meridian::archive {

using Sink = std::function<void(std::string_view bytes)>;

// readings.csv with a `quality` column, by time and then station.
QueryResult export_readings(ArchiveReader& reader, const Query& query, const Sink& sink);

// CSV: every signal of every reading as its station sent it, whether or not the model has a use for it. The
// query's channels are names of signals. Throws Error at the end if no frame had one of them.
QueryResult export_signals(ArchiveReader& reader, const Query& query, const Sink& sink);

// CSV: every stored frame with its original bytes in hexadecimal, forgeries too.
QueryResult export_frame_list(ArchiveReader& reader, const Query& query, const Sink& sink);

// The readings' frames as their stations sent them, each configuration ahead of the first frame that needs
// it.
QueryResult export_c37118(ArchiveReader& reader, const Query& query, const Sink& sink);

// Tables of 32-bit floats, one for each station and window.
QueryResult export_binary(ArchiveReader& reader, const Query& query, const Sink& sink);

}  // namespace meridian::archive

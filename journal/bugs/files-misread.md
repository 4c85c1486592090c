# Tables and cases were misread without a word

**Found by** a model testing ordinary devices and files.

**How it showed.** `1.450` MW among semicolons was 1.45. A row that was commented out was in force, and a comment with a comma was refused. Of RAW circuits 1, 1 and 2, the repeat became 2. Accents were lost. An export in volts was refused.

**Cause.** Only commas were tested as marks of thousands. A comment had to be one cell. Circuits were numbered while the file was still being read. Nothing knew the column `rms`.

**Fix.** A limit or magnitude such as `1.450` is refused at the end of the file, unless another number has shown that points are decimal. Refusing at once would have stopped any table that starts with 1.020 pu, and ratios and angles are never in the thousands.
A row that starts with # is a comment if its first column holds no names; otherwise a blank after the # decides, and a warning gives the line. Circuits are numbered last. Lost letters get a note, and no encoding is guessed.
On the way: a line that was turned round in an exported case lost its circuit and end shunts.

**Tests.** `tables/csv_test.cpp`, `grid/raw_test.cpp`, `lab/operating/test_files.py`.

**Cost.** None measured.

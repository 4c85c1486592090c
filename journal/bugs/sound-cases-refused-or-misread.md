# Sound RAW and CGMES files were refused or misread

**Found by** a model testing with real files. The last three were leads from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A RAW bus whose nodes are all out of service refused the case. | It was taken for a bus without nodes, and got a second node with its number. | It keeps its own nodes. |
| A RAW 34 switched shunt's terminal refused the case. | It was matched by an id that the shunt's record lacks before version 35. | The id is ignored there. |
| Two operators' voltages at a border refused the model. | Any two solved values had to agree. | One voltage is taken, with a note. Flows and steps must still agree. |
| A line had no rating. | Limits were looked for only at terminals. | Those of the equipment count at its first terminal. |
| Names in Windows-1252 lost letters in silence. | Only the RAW and MATPOWER readers gave the note. | CGMES gives it too. |
| Missing boundary files were called a missing EQ file. | The message named one of two causes. | It names both. The refusal stays, as nothing shows that the unknown equipment carries no current. |
| A comment inside a number cut it short. | Only an element's first run of text was read. | The runs are joined. |
| A vendor's property was taken for CIM's. | Namespaces were ignored. | Properties of other namespaces are passed over. |
| Equipment vanished if an earlier file called it by a superclass. | Only `Equipment` gave way to a later class. | All the abstract classes do. |

**Cost.** Errors in UTF-16 or Latin-1 files name the file and object but no line, where they named a wrong line.

**Tests.** Each row has one in `tests/lab/estimates/test_case_files.py`, which fails without its fix.

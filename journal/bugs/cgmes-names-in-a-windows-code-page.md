# CGMES names in Windows-1252 lost letters

Found by a model testing with real files. An export that declared `windows-1252` gave "Sävja" with a replacement mark. An earlier change only added a note.

pugixml converts Latin-1 and the UTF encodings, and takes any other for UTF-8. A file that declares a Windows code page is now converted by `iconv` first, which costs one copy of it. A file in UTF-8 that wrongly declares such a page is now read as it declares.

`test_cgmes_names_in_windows_1252_are_kept` no longer accepts the note, and fails without the fix. RAW and MATPOWER files declare no encoding, so they still get the note.

# Run by `cmake --install`, with `manual` set to the installed pages' folder. It makes their links work there.

foreach(shared scenarios monitoring examples)
  file(CREATE_LINK ../../meridian/${shared} ${manual}/${shared} SYMBOLIC)
endforeach()

# A link to something that only the source tree has, such as the journal, becomes plain text.
file(GLOB pages ${manual}/*.md ${manual}/docs/*.md ${manual}/docs/*/*.md)
foreach(page ${pages})
  cmake_path(GET page PARENT_PATH folder)
  file(READ ${page} text)
  string(REGEX MATCHALL "\\([A-Za-z0-9_./-]+(#[a-z0-9_-]*)?\\)" targets "${text}")
  foreach(target ${targets})
    string(REGEX REPLACE "^\\(([^#)]*).*" "\\1" path ${target})
    if(NOT EXISTS ${folder}/${path})
      string(REGEX REPLACE "^(\\.\\./)+" "" source ${path})
      string(REGEX REPLACE "\\[([^][]*)\\]\\(${path}(#[^)]*)?\\)" "\\1 (`${source}` in the source)" text "${text}")
    endif()
  endforeach()
  file(WRITE ${page} "${text}")
endforeach()

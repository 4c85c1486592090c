# Each folder of src/GROUP/ is one library, and each folder of tests/ one test program.

# -fcx-limited-range: complex products skip the C99 infinity recovery, which costs a call each.
add_compile_options(-Wall -Wextra -Wshadow=local -Wno-missing-field-initializers -fcx-limited-range
                    $<$<CXX_COMPILER_ID:Clang>:-Wno-unknown-warning-option>)
if(MERIDIAN_SANITIZE OR MERIDIAN_FUZZ)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1")
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()
if(MERIDIAN_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

function(meridian_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# meridian_library(NAME DEPENDENCY...) makes meridian_NAME from the sources under this folder.
function(meridian_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
  add_library(meridian_${name} STATIC ${sources})
  set_target_properties(meridian_${name} PROPERTIES LINKER_LANGUAGE CXX MERIDIAN_HEADERS ${CMAKE_CURRENT_SOURCE_DIR})
  # An include path starts with the library's folder, and leaves out its group.
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH group)
  target_include_directories(meridian_${name} PUBLIC $<BUILD_INTERFACE:${group}>)
  target_link_libraries(meridian_${name} PUBLIC ${ARGN})
endfunction()

# meridian_tests(NAME DEPENDENCY...) makes NAME_tests from this folder's sources, and with MERIDIAN_FUZZ
# one fuzzer from each *_fuzz.cpp. With MERIDIAN_SANITIZE, those that have examples become tests.
function(meridian_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "_fuzz\\.cpp$")
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_tests PRIVATE MERIDIAN_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name})
  file(GLOB fuzzers CONFIGURE_DEPENDS *_fuzz.cpp)
  foreach(source IN LISTS fuzzers)
    get_filename_component(fuzzer ${source} NAME_WE)
    set(examples ${CMAKE_CURRENT_SOURCE_DIR}/${fuzzer}.txt)
    if(MERIDIAN_FUZZ)
      add_executable(${fuzzer} ${source})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    elseif(MERIDIAN_SANITIZE AND EXISTS ${examples} AND NOT fuzzer STREQUAL http_fuzz)  # Its course goes by the clock.
      add_executable(${fuzzer} ${source} ${PROJECT_SOURCE_DIR}/tests/support/fuzz_examples.cpp)
      add_test(NAME ${fuzzer} COMMAND ${fuzzer} ${examples})
    else()
      continue()
    endif()
    target_include_directories(${fuzzer} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${fuzzer} PRIVATE MERIDIAN_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${fuzzer} PRIVATE ${ARGN})
  endforeach()
endfunction()

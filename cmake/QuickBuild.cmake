# What makes building quick. journal/build-time.md has each part's gain.

# Most of a source's time goes into the headers that it shares with its neighbours, so several are compiled as one.
# File-local names must therefore be unique within a target. clang-tidy reads the same batches.
set(CMAKE_UNITY_BUILD ON CACHE BOOL "Compile several sources as one")
set(CMAKE_UNITY_BUILD_BATCH_SIZE 10)
# GCC takes every source of such a unit for a header, in which a file-local type would be a mistake.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)

# With the checkout's own path left out of the objects, all checkouts share one cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

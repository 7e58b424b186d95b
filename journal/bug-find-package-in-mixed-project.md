# `find_package(Curlew)` broke a C project with a C++ subdirectory

- **Found by** the model tester of clients.
- **Showed as** the CMake error "No known features for CXX compiler".
- **Cause.** The C++ directory added a compile feature to the target that the C directory also uses.
- **Fix.** A generator expression decides for each consumer.
- **Cost.** None.
- **Test.** The project `C_with_CXX` in `tests/install/test_install.py`.

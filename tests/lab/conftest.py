from fixtures import lab, pytest_pyfunc_call, two_cores  # noqa: F401

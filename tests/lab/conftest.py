from fixtures import lab, pytest_pyfunc_call, own_cores  # noqa: F401

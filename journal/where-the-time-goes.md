# Where the time goes

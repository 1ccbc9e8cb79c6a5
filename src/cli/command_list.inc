// The subcommands of cirruskv, in the order of the help text: CIRRUS_COMMAND(name).
CIRRUS_COMMAND(tenant)

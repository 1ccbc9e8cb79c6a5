// The subcommands of cirruskv, in the order of the help text: CIRRUS_COMMAND(name).
CIRRUS_COMMAND(tenant)
CIRRUS_COMMAND(status)
CIRRUS_COMMAND(configure)
CIRRUS_COMMAND(drain)
CIRRUS_COMMAND(verify)
CIRRUS_COMMAND(recover)

// Every service that has the same id in every process, by ascending id. The ids are part of the
// wire format.
CIRRUS_SERVICE(kNodeService, 1)
CIRRUS_SERVICE(kCoordinatorService, 2)
CIRRUS_SERVICE(kControllerService, 3)
CIRRUS_SERVICE(kLinkService, 16)
CIRRUS_SERVICE(kLinkMonitorService, 17)
CIRRUS_SERVICE(kClientViewService, 18)
CIRRUS_SERVICE(kRelayService, 19)
CIRRUS_SERVICE(kRevocationService, 24)
// Every listening transport has this service.
CIRRUS_SERVICE(kReservationService, 32)
CIRRUS_SERVICE(kBackupService, 40)
// The only service that nodes of different restores offer each other.
CIRRUS_SERVICE(kIncarnationService, 41)
